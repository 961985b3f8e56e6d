# The thread sanitizer reported races on a new io_uring ring

**Found by** the project's own tests.

**How it showed.** `bench.Failures` failed once, with reports in `io_uring_prep_rw`. Only their summaries were kept. Killing rank 0 within 50 ms of a restart
gave the same summaries in 4 runs of 20, and all 48 reports named `Segment::release` as the earlier writer.

**Cause.** No race, and nothing to do with `halyard_rejoin`. The thread that releases a dead neighbour's segment fills a copy and moves it with `mremap`, which
the sanitizer does not see. If the rank's first exchange came next, liburing mapped its ring where the copy had been, by a system call that the sanitizer does not see either.
`Segment::make_private` left such records too. So did each `munmap` whose length was not a whole number of pages, since the sanitizer rounds that down.

**Fix.** The two copies are not recorded, and whole pages are unmapped. The ring's own pages are not checked, because any other library can leave such a record.

**Test.** `Unmapping.*`, and `SendBatches.MayLieWhereAnotherThreadsMemoryWas`. Another test shows that two threads that share a ring without a lock are still reported.

**Cost.** None outside that build.
