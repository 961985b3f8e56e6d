# A killed launcher ended a job that had restarts left

**Found by** a model that tested 37323776 from outside, as `killed-launcher-aborts-the-job`: in 2 of 55 plain kills, and one in three if the launcher had to wait for its core.

**How it showed.** A launcher was killed during a save. At the other hosts the checkpoint loop returned, with "rank 1 has met an error of its own". The program aborted, which is final.

**Cause.** A dying process's descriptors close one by one. The rank saw the socket of its store call close before the one that ends it, took that for a lack of descriptors, and broke its group with an error of its own.

**Fix.** The rank waits 2.5 s before it reports that. If the launcher is dying, the rank is ended meanwhile. A launcher that takes longer between two of its descriptors would still show the bug, and none was seen to.

**Test.** `store.DyingLauncher`, which fails without the fix. **Cost.** A launcher that really has no descriptor free is reported 2.5 s later.
