# Tests that depended on the speed of their cores

**Found by** the project's own tests. Each was provoked with several copies on three cores, beside compilers or busy loops.

| Test | Provoked | Cause | Fix |
|---|---|---|---|
| `check.Limits` | 2 of 4 | It took for granted a save between two kills that come a second apart. With fewer than 50 steps in that time, the job rightly ran out of restarts. | The test deals three kills itself, each after a save. It also demands status 0 now, and the same judge passes the records. |
| `launch.LateInInit` | 2 of 24 | Its clock started before it let the last rank start, and so before the host was lost. That gap is under 0.1 s on idle cores, and was up to 0.5 s in ten loaded runs. The answer came 2.4 to 2.9 s after the loss. | The 3 s count from the loss, and the answer must name the lost rank. |
| `spares.SlowHostsBehindARelay` | SLOW | The cores set the job's pace. If other work slows it before the cut as much as the relays do afterwards, a move promises no gain, and none is made. | A step sleeps for 20 ms in place of 2. The demands are the same. |

**Cost.** None.

## No cause found

NOCAUSE
