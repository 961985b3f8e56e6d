# One death during a write filled the disk for good

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `room-for-three-is-not-enough`: with the documented room, this job and all later ones ended with a full disk.

**Cause.** An interrupted save's files were removed only after the next save, which had no room.

**Fix.** Each restore first settles whether the interrupted save is whole on disk, and then leaves only the two newest.

**Cost.** A restore waits up to 1 s for a write that is still under way. On a slower disk that file keeps its room until the write ends.

**Test.** `checkpoint.OneDirectory`.
Its case there fails against the library and launcher of `1ca4a8b`.
