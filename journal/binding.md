# Should ranks be pinned by default?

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

Also tried for shared memory, and dropped:

- Yielding for 30 ms instead of 2 before sleeping, however long the rank had been away: 426 to 465 with 216 ranks, which is within the noise, and 8% slower
  when uneven.
- `memcpy` instead of `rep movsq`: the same with 216 ranks, and 13% slower with 27.

A wrong guess: I expected 4,096 ranks on 32 cores to starve the watch threads into false verdicts. No run had one.
