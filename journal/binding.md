# Should ranks be pinned by default?

*The home core, later called the preferred core, was [removed](waiting-modes.md), and then [restored](one-machine-losses.md#shared-memory).*

The floor and the peers pin each rank to a core when there is one for each. Halyard leaves that to the kernel, and on shared memory was at 0.89x the
floor. Pinning looked like free speed.

Commit `a00e080` pins the program's thread behind a switch, and leaves the library's threads free. Consecutive ranks share a core when there are too few.
These are short runs on 27 idle cores, the variants taking turns; each cell is the range.

| | Free | Pinned | Floor |
|---|---|---|---|
| shm, steps/s, 5 runs | 26,300 to 30,900 | 28,400 to 31,200 | 31,400 to 33,000 |
| shm, 216 ranks | 420 to 449 | 463 to 488 | |
| shm, 4,096 ranks, 1 run | 19.9 | 19.5 | 18.1 |
| tcp | 2,021 to 2,217 | 1,948 to 2,089 | 2,044 to 2,074 |
| tcp, 216 ranks | 136 to 151 | 130 to 147 | 187 to 190 |
| tcp at 200 steps/s, CPU µs a step | 513 to 521 | **646 to 691** | 337 to 344 |
| shm, `--uneven --shuffle` | 2,008 to 2,175 | 2,069 to 2,103 | |
| shm, 216 ranks, `--uneven --shuffle` | 206 to 207 | 185 to 216 | |

**Decided: no.** The one clear gain, 13% on a crowded machine, goes when the ranks are shuffled and uneven. The one clear loss, 29% more CPU, is
in the paced exchange over TCP, which is the job that Halyard is for. My guess is that the kernel wakes a free receiver on the sender's core, where
the strip is still in the cache; I did not confirm it. A default would also confine a rank's own threads to one core, and put two jobs on the same cores.
`--bind` remains for those who know their job.

## A home core, without pinning

*This was later removed, since it [could undo a change of affinity](bugs/move-undoes-affinity.md).*

Free ranks still lost about 6% with 27 ranks on 27 cores, and their p99 was 100 µs against 72. So a waiting rank was made to move itself to a core of
its own and at once unpin itself. Twelve runs each of commit `f21dedb` on an idle machine, in turn:

| | Steps/s |
|---|---|
| Free | 28,800 (26,100 to 31,200) |
| Going home when a yield shows that the core is shared | 30,600 (29,600 to 32,700) |
| **Going home before any yield** | 31,000 (30,300 to 32,300) |
| Pinned | 31,000 (29,300 to 32,400) |
| Best peer | 30,500 (28,900 to 31,200) |
| Floor | 32,200 (31,500 to 34,100) |

Moving only the ranks that share gets most of it, so the loss seems to be two ranks left on one core. With `--uneven --shuffle` the rate was the same
(2,120 against 2,100), and with every word written 3% lower (2,680 against 2,770, the ranges overlapping); both had a p99 a quarter shorter.

Two forms failed before the last one:

- Any job with enough cores went home, after two shared yields in a row (`e5bf71a`). That gave nothing clear (30,200 against 30,100), and two jobs of 12 ranks
  on 27 cores lost 7%, having the same homes. So only a job with exactly one rank for each core does it.
- With a busy stranger on one core, its rank kept going back there: 1,100 steps a second against 32,000, on 8 cores. So long yields at home keep a rank
  away, for four times as long each time. It now makes 33,100 to 36,800 beside a stranger, and free ranks 31,100 to 37,300.

The table's third row lacks those two guards. With them it has been timed only on 8 cores.

## Also tried for shared memory, and dropped

- Yielding for 30 ms instead of 2 before sleeping, however long the rank had been away: 426 to 465 with 216 ranks, which is within the noise, and 8% slower
  when uneven.
- Spinning for 50 µs instead of 4: 29,400 against 30,200 with 27 free ranks, and 31,100 against 32,100 with pinned ones.
- `memcpy` instead of `rep movsq`: the same with 216 ranks, and 13% slower with 27.

A wrong guess: I expected 4,096 ranks on 32 cores to starve the watch threads into false verdicts. No run had one.
