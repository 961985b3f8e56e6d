# Survivors could not rejoin after a long set-up

**Found by** a model tester of the core: `slow-set-up-cannot-rejoin`.

**How it showed.** Every rank prepared for 65 s before `halyard_init`, and one was later killed. The others' `halyard_rejoin` timed out while its replacement prepared. That cost their memory and a second restart.

**Cause.** At a first start, `HALYARD_STARTUP_TIMEOUT` need only cover the differences between the ranks. For a survivor it ran from the start of the incarnation, so it had to cover the whole set-up.

**Fix.** Each launcher notes how long its first rank took to reach `halyard_init`, and adds that to its survivors' deadline. With no deadline, a replacement that hung would hold the job for ever.

**Test.** `checkpoint.RejoinAfterLongSetUp`.

**Cost.** A replacement that hangs is given up later, by the length of that set-up.
