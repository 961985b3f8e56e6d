# Two wrong reports about drains

**Found by** a tester of operations.

**How they showed.** All four hosts of a job were drained at once, beside four free spares, and one was refused with "no spare is free". After a drain with no spare, `halyard top` said that the host "cannot be reached".

**Cause.** The refusal is right, since some rank must stay in the job, but it shares its answer with a lack of room. Four drains of six hosts all succeed. And the tools ask every index at its last known address, whether or not it has ranks.

**Fix.** The refusal gives both reasons, each with its cure. A host that does not answer is not reported if all its ranks are seen running on others.

**Tests.** `moves.Refusals`: `test_the_last_host_is_not_drained_with_all_the_others`. `moves.GuestsGoHome`: `test_until_then_their_drained_host_is_not_missed_by_the_tools`.

**Cost.** None. The last drain must still be asked for again, and the tools still wait for such a host until their timeout.

**The first test was wrong,** and failed in 3 of 24 runs on a loaded machine. It took for granted that the three requests reach the coordinator together. A host that first learns of the other two departures waits until they have moved.
It then has the whole group, and is rightly refused for the checkpoint's sake. The test now allows that reason, unless the refusal came while the others were still held. That a lack of room gives both reasons is checked in
`test_a_drain_whose_spare_has_gone_is_called_off_and_the_group_that_saved_goes_on`, where no timing matters.
