# A checkpoint of symmetric memory mixed two steps

**Found by** a tester of the core.

**It then stayed open** in part: members that cannot meet at a save go on without that, with a warning. In Python and OpenSHMEM they first stall.

**How it showed.** Each step added to a neighbour's kept symmetric array, and ended with a barrier. After one kill the tally was 1,001 for 1,000, with status 0. It did so in 11 of 31 runs, and always if one rank was 2 ms late.

**Cause.** `halyard_checkpoint_step` copied the state and waited for nobody. A quick neighbour had made the next step's add before a slow rank took its snapshot, and made it again after the restore.
With a quiet in place of the barrier, a slow neighbour's add of the step before could be left out too.

**Fix.** At each restore the members agree whether any keeps memory that peers can write. If so, each snapshot lies between two barriers. They use the object's own messages, since another thread may be in a collective call on the group.

**Tests.** `checkpoint.SymmetricState`, whose first two cases failed without the fix, and `checkpoint.SymmetricPipelines`.

**Cost.** Two barriers and two short threads for each save of such a state. Two ranks on one machine that saved a word at each of 5,000 steps took 2.2 s in place of 1.2, in one run of each. Other states pay nothing.

**What is left, and why.** A program may wait, before its call, for something that another member does only after its own. No barrier can be made there, and such a program used to work. So the wait ends once the whole job is found to stand still,
which takes about 10 s, and the object then does without, as do later ones of that group with the same memory. A program that polls shows no standstill, and to the waiters it looks just like a member that is slow. So the wait also ends after `HALYARD_STARTUP_TIMEOUT`, for that save, and for good if it does so twice running.
A wait with a timeout is no part of a standstill either, and with the first fix it failed, as a tester of the fixes showed (`checkpoint.TimedSymmetricPipelines`). A member whose wait has run out now lets the others go in the same way, and that wait begins again, once.
Doing so at half of the wait mixed steps in a program whose wait would have succeeded. A wait of under a second is first given a second more. One that runs out before the others have waited for 50 ms, and said so, still fails: `checkpoint.short_wait_beside_a_snapshot`. Each of these gives a warning, and the checkpoint can then mix steps as before: `checkpoint.late_for_a_snapshot`. A wait that is meant to run out there therefore does so late, by up to 2.5 s or its own length, where it was in time before this fix: `checkpoint.late_timeout_beside_a_snapshot`. Memory counts only if it was symmetric at the latest restore, and a followed pointer counts by where it led when it was added.

**Waits in Python and OpenSHMEM.** A tester of the clients found that one with no timeout let the others go after a second, and the tally was 11 for 10. Both make a wait of short ones, and each looked like the program's own timeout.
They now set `is_slice` in all but a timed wait's last, and such a wait counts as polling. `python.WaitsBesideASave` has both. The cost falls on a program of theirs whose members cannot meet at a save: it stalls for `HALYARD_STARTUP_TIMEOUT`, or for its wait's timeout, where it took about a second.
It does so at each such save, until two come in a row. A tester of the fixes ran a program in which every other one of 8 saves was such a save, with that setting at 15 s: it took 64 s, and 9 s before.
`known_bug.python.UntimedWaitBesideASave` shows one such stall.
`halyard_wait_options` has grown by a word, and the shorter one is still taken.

A tester of the fixes found a regression from that: Python's `wait_all` with a timeout raised `TimedOut` just after it had let the others go, in a pipeline that had worked. It waits for one word at a time, and kept a deadline of its own that nothing renewed.
The whole timeout now begins again, for whichever word it was waiting. `python.WaitForSeveralWords` failed in both its cases without that.

**What removed it.** A save that has missed its barrier is now skipped, with a warning, and is never committed ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.LateForASnapshot`, `checkpoint.TimedSymmetricPipelines` and `checkpoint.calls`.
