# Tests that depended on the speed of their cores

**Found by** the project's own tests. Each was provoked with several copies on three cores, beside compilers or busy loops.

| Test | Provoked | Cause | Fix |
|---|---|---|---|
| `check.Limits` | 2 of 4 | It took for granted a save between two kills that come a second apart. With fewer than 50 steps in that time, the job rightly ran out of restarts. | The test deals three kills itself, each after a save. It also demands status 0 now, and the same judge passes the records. |
| `launch.LateInInit` | 2 of 24 | Its clock started before it let the last rank start, and so before the host was lost. That gap is under 0.1 s on idle cores, and was up to 0.5 s in ten loaded runs. The answer came 2.4 to 2.9 s after the loss. | The 3 s count from the loss, and the answer must name the lost rank. |
| `spares.SlowHostsBehindARelay` | 0 of 1 | By reading, and by [the paces that were measured](../quick-ci.md#hunting-rare-failures): the cores set the job's pace. If other work slows it before the cut as much as the relays do afterwards, a move promises no gain, and none is made. | A step sleeps for 20 ms in place of 2. The demands are the same. |

**Cost.** None.

## No cause found

`inspect.UnderFaults` passed 18 loaded runs, and a longer copy of it passed 438 stops and 73 kills. The guess that a tool is asked between two incarnations is not enough, since it then waits for 5 s.
`faults.relay_for_many_pairs` passed 4 loaded runs.
