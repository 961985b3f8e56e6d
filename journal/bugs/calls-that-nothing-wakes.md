# Two calls waited for news that never came

**Found by** a model tester of 3db911ab, whose part was `core`, with `put-hangs-after-peers-failed-finalize`. A later model tester of the core added `threads-in-groups-hang-a-rejoin` and `group-call-sleeps-through-a-restart`.

**Cause.** A failed finalize closed the process's memory, but another thread's call kept its heartbeats going, so a local writer waited for a verdict. And the launchers close an incarnation after the verdict, which woke no sleeping call of another group.

**Fix.** Such a process resigns. Once any rank has been lost, a sleeping call looks again every 100 ms.

**Tests.** `collective.LentMemory.APutToARankWhoseFinalizeHasFailedIsAnswered` failed at 3db911ab. The other bug is a race, and `collective.Restart.WakesACallThatSleepsInAGroupWhichHasLostNobody` passed in its one run there.

**Cost.** One comparison before a sleep.
