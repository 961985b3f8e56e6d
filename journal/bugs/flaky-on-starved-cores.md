# Tests that depended on the speed of their cores

**Found by** the project's own tests. Each was run as several copies on three cores, beside compilers or busy loops.

| Test | Provoked | Cause | Fix |
|---|---|---|---|
| `check.Limits` | 2 of 4 | It took for granted a save between two kills that come a second apart. With fewer than 50 steps in that time, the job rightly ran out of restarts. | The test deals three kills itself, each after a save. It also demands status 0 now, and the same judge passes the records. |
| `launch.LateInInit` | 2 of 24 | Its clock started before it let the last rank start, and so before the host was lost. That gap is under 0.1 s on idle cores, and was up to 0.5 s in ten loaded runs. The answer came 2.4 to 2.9 s after the loss. | The 3 s count from the loss, and the answer must name the lost rank. |
| `spares.SlowHostsBehindARelay` | 0 of 3 | **Not confirmed.** By reading, and by [the paces that were measured](../quick-ci.md#hunting-rare-failures): the cores set the job's pace. If other work slows it before the cut as much as the relays do afterwards, a move promises no gain, and none is made. | A step sleeps for 20 ms in place of 2. The demands are the same. |
| `faults.relay_for_many_pairs` | 4 of 4, with 288 ranks and nine busy loops | Starvation: some ranks even went silent. By inference, 576 pairs could not shake hands through one relay before the verdict. One run takes 7 s of processor time. | It [runs alone](data-that-cannot-leave.md), with the same limits. |
| `store.UnchangedState` | once | The test killed a rank when it had seen the second of ten saves, and the job had ended by then. | The rank kills itself in its fourth save. |
| `launch.BeforeInit` | 8 of 300 | [A race in the launcher](exec-after-a-wrapped-program.md) | In the launcher |

**Cost.** None.

## No cause found

`inspect.UnderFaults` passed 18 loaded runs, and a longer copy of it passed 438 stops and 73 kills. The guess that a tool is asked between two incarnations is not enough, since it then waits for 5 s.
Another guess is [the false deadlock](tools-that-passed-over-a-doubt.md) of `halyard why`, whose status would fail this test, and which has since been fixed. But with that fix taken out, 45 calls on starved jobs showed none. The test is unchanged.

On 37323776 we ran eight tests that had each failed once, or that time a fault by a sleep, eight times each, five at once on four cores and partly beside a compiler: `spares.Returning`, `spares.SlowHostsBehindARelay`, `sick.LongSaveOfADrain`,
`fortran.Output`, `inspect.UnderFaults`, and `moves.UnaskedMoves`, `Notices` and `OtherMoments`. None failed, and they are unchanged. By reading, a late sleep in the last two only aims the fault at another moment.
