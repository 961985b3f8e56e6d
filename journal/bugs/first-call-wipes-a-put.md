# A loop's first call wiped a put that had landed while it waited

**Found by** a tester of the core.

**How it showed.** Two ranks computed a model in a loop of their own, put it into every rank's kept memory, and quieted. All then ran a loop on the world. The third rank read 0 for 42, in 20 of 20 runs with no failure (P3).

**Cause.** The loop copied the initial state as soon as a member called it. Once all had come, the first restore wrote that copy back.

**Fix.** The copy is made inside the first restore, when every member has come and none has gone on, and that restore writes nothing back. Python gives the library copies of its arrays, which were made too early in the same way.
It now renews those of symmetric arrays when `halyard_checkpoint_on_start` tells it to. Pointing the library at the arrays themselves would let a resumed job write into one that is only an input.

**Tests.** `test_a_write_that_lands_during_the_first_call_is_in_the_initial_state` in `checkpoint.SymmetricState`, which also goes back to that state after a crash, and a like one in `python.Restores`. Both failed without the fix.
Another there calls a loop again whose first call had failed before the copy.

**Cost.** One more call in the interface. Python copies its symmetric arrays once more for each loop. The others wait while the last member makes its copy, as before, but early members no longer make theirs while they wait.
