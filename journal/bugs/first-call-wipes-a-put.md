# A loop's first call wiped a put that had landed while it waited

**Found by** a tester of the core.

**How it showed.** Two ranks computed a model in a loop of their own, put it into every rank's kept memory, and quieted. All then ran a loop on the world. The third rank read 0 for 42, in 20 of 20 runs with no failure (P3).

**Cause.** The loop copied the initial state as soon as a member called it. Once all had come, the first restore wrote that copy back.

**Fix.** The copy is made inside the first restore, when every member has come and none has gone on, and that restore writes nothing back. Python gives the library copies of its arrays, which were made too early in the same way.
It now renews those of symmetric arrays when `halyard_checkpoint_on_start` tells it to. Pointing the library at the arrays themselves would let a resumed job write into one that is only an input.

**Tests.** `test_a_write_that_lands_during_the_first_call_is_in_the_initial_state` in `checkpoint.SymmetricState`, which also goes back to that state after a crash, and a like one in `python.Restores`. Both failed without the fix.
Another there calls a loop again whose first call had failed before the copy.

**Cost.** One more call in the interface. Python copies its symmetric arrays once more for each loop. The others wait while the last member makes its copy, as before, but early members no longer make theirs while they wait.

**Two regressions,** each found by a tester of the fixes, and each a wrong result in silence.

- A survivor that was still in the loop's body added to a replacement that waited in its first call, and the add of that lost step became part of the initial state: a tally was 5 for 4. Its writes reach the replacement once any other group has recovered with it.
  A replacement that has yet to recover the loop's group now copies its memory at the call too, as it did before the fix, and keeps that copy if the survivors have restored before. The test is `test_but_not_one_that_a_survivor_makes_in_a_step_that_is_lost` in `checkpoint.SymmetricState`.
  The copy does not help if such a write lands even [before the replacement's first call](write-before-a-replacements-loop.md).
- In Python, `restore` after a first `run` that had failed gave the state uninitialised memory. The copy was still due, and the library had been pointed at empty arrays. It is now given copies until it has read them. The test is `test_so_it_does_if_a_restore_follows` in `python.Restores`.
