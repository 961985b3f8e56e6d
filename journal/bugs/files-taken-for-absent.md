# A file that was away, or one failed read, cost the good files

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** The job started from an earlier step or from 0, and its first save removed the rest: `only-checkpoint-missing-file`, `read-error-deletes-checkpoint`,
`read-error-drops-newest-checkpoint`, `start-again-deletes-good-files`. By reading, a directory that could not be listed counted as empty.

**Cause.** A failed read counted as damage. Only a second checkpoint showed that the first had been saved. A save removed every lower serial number.

**Fix.** A failed read or listing is `HALYARD_NO_RESOURCES`, unless other members' shards give the same checkpoint. A file gets its final name after the vote, and so proves the save. Starting again begins a lineage. Going back to the
checkpoint before is said in a warning, and the newer files stay until their step has been saved again. `halyard-seismic` ends with status 2 where it used to start again.

**Cost.** One more sync of a folder for each save. A file that can never be read must be removed by hand. After going back, the directory can hold a fourth checkpoint for a while.

**Tests.** `checkpoint.OneDirectory`, `seismic.Resuming`, and `Disk` in `checkpoint`, which has the unlistable root and a power loss just after a save.
Every case of the first fails against the library and launcher of `1ca4a8b`.
