# A lack of memory recovered for ever

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `no-memory-loops-for-ever`: a program ignored `HALYARD_NO_RESOURCES`, as it may for a full disk, and repeated the same steps without end.

**Cause.** No memory for a snapshot has that status too, but breaks the group. The loop took that for a failure that it could cure.

**Fix.** It recovers once. If the shortage comes again with no newer step saved, the next restore reports it at every member.

**Test.** `checkpoint.ShortOfMemory`.
Its case there fails against the library and launcher of `1ca4a8b`.
