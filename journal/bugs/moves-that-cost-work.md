# Three kinds of move threw work away

**Found by** model testers of 3db911ab, whose parts were the launcher and the tasks.

**How it showed.** `drain-gives-up-a-long-save`: a save was cut off while it moved. `notice-to-an-idle-host-restarts-a-finished-task`: a host with no process left restarted the others. A lead said that a spare's arrival restarts a job with no loop.

**Cause.** A move's deadlines ran during its save. A finished share counted as ranks to be moved. Ranks with no loop counted as ready for a move that nobody needed.

**Fix.** The deadlines stop while a store reports that the world's parts are getting on. A finished host leaves, and the record remembers that it had finished.

**Test.** `sick.LongSaveOfADrain`, `sick.FinishedHosts`, and `Moves.*` in `record_rules`.

**Still open:** the spare's arrival, in `known_bug.spare_restarts_a_job_with_no_loop`. We tried moving only once some loop stands still. The guests of a program that saves in its own way then never go home,
which five fault tests demand, so that was undone. The launcher cannot tell such a program from one that saves nothing.
