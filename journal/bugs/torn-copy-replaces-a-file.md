# A restore renamed a torn copy over the file that it had read

**Found by** a tester of operations.

**How it showed.** A backup that had been refreshed in place held both a half-written `.tmp` and the whole `.ckpt` of one save. A job resumed from the whole file, which then
shrank to the torn one's size. If that job's own first save failed, the next job went back a checkpoint.

**Cause.** A restore marks its checkpoint as saved by renaming the `.tmp`, whichever file it has read, and a rename replaces.

**Fix.** Nothing is renamed if the `.ckpt` exists. Only one process can write there, so a look is enough; NFS has no `RENAME_NOREPLACE`. The copy is removed with its checkpoint.

**Test.** `checkpoint.OneDirectory`: `test_a_torn_copy_that_a_backup_has_kept_does_not_replace_the_whole_file`.

**Cost.** One more system call for each file.
