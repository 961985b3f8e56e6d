# A job resumed from another user's file

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `planted-checkpoint`: another user made the folder first. A state that was a byte short aborted the job, and anyone could read a checkpoint.

**Cause.** Checksums have no key, nobody looked at owners, and the state's size was only asserted.

**Fix.** Folders and files must be the user's own, and are made with modes 0700 and 0600. Where a file system maps owners, as NFS does for root, a new file shows which owner is ours. The size is checked.
A keyed checksum was no option, since the next job has another secret.

**Cost.** One user can no longer resume another's job without copying the files.

**Tests.** `checkpoint.OneDirectory`. The script's forged files are now refused for their format, so the test changes the owner of real ones, and shortens a real one's state under new checksums.
The cases of another user's file and of the files' modes fail against `1ca4a8b`. That of the short state cannot be run there.
