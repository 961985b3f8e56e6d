# Which of a step's system calls and wake-ups are worth removing?

## The problem

A host with four ranks on one core had been seen to make 177 system calls in a step, against the floor's 40, and most were yields and polls. On crowded cores the halo object made 0.75 to 0.86 of the floor.
The plan was to sleep at once on shared cores, to cut the calls for a strip from seven to two, and to save passes. [trials/step-switches.patch](trials/step-switches.patch) has a switch for each try.

## The floor was too slow

With BBR the floor was 1.24 to 1.67 times as fast as with CUBIC, which had made BBR look like a gain for the library. But the floor chose CUBIC after it had connected, on machines whose default is BBR,
and such a socket goes on pacing. Its profile had 30% in spin locks and soft interrupts, which we take to be the timers. Chosen before connecting, as the library does, CUBIC, Reno and BBR cost a rank 230, 222 and 226 µs for a step.

**So earlier ratios to the floor with CUBIC flatter the library,** by as much as the machine's timers cost. That probably explains why its lead with a core for each rank was 1.5 on one machine and 1.13 on another.
Over the mended floor it is 1.11 ± 0.11 and 1.15 ± 0.06, and it comes from staying awake: sleeping at once loses all of it. We did not measure the effect on real machines.

## What gained

Sixteen ranks on four hosts, with strips of 20 KiB and packets delayed by 5 ms. One run each, with its start-up; the later build also had the new cipher, and no link-time optimisation.

| For a rank and a step | Before | After |
|---|--:|--:|
| Sleeps | 2.17 | 1.70 |
| of those, ended by a timer | 0.53 | 0.07 |
| Context switches | 3.14 | 2.68 |
| Processor time, µs | 179 | 171 |

**No timer wakes a rank for nothing.** Each path's probe timer and each held acknowledgement were left to run out, since that cost no call. Together with the reviews they woke a rank 60 to 100 times a second, however slow its steps.
Now a path that carries nothing has no timer, a thread that is awake anyway finds the next timer afresh every 4 ms, and it makes a review up to 15 ms early. [This was once dropped](who-runs-the-loop.md#when-the-lease-collapsed), on loopback, where a wake-up is cheap.
In a profile of real machines, wake-ups and switches were about 12% of a rank's time. The gain there has not been measured by itself.

**TCP's counts are read at most ten times a second** while nothing is being lost. They were 7 or 8 of a host's 55 calls. The first losses after a clean spell are believed up to 0.2 s later.
On nine such hosts, which shared four busy cores, a host then made 47 calls with strips of 20 KiB and 53 with a wavefield. It had made 53 with raw strips and 56, and the floor 44.

**A raw pointer no longer slows a halo's wait.** On 216 machines a rank's step took 1,190 µs, against 620 to 760 for the last release in a job beside it. The floor shares the benchmark's first job, and calls `halyard_pointer_to`.
After that [every wait looked at its word each 0.5 ms](waiting.md#stores-that-wake-nobody), which is twenty wake-ups in a slow step. But no program can name a halo's counter. So that wait now makes timed sleeps only once a revoked peer may still run.

| µs for a step of a wavefield, with packets delayed by 10 ms; one run each | The first job | The same exchange in a second job |
|---|--:|--:|
| With no floor | 446 | 454 |
| With the floor | **575** | 475 |
| With the floor, now | 454 | 472 |

So where the library and the floor shared a job, earlier runs understate the library. Wake-ups are dearer on real machines: on 64, one exchange took 851 and 892 µs with no floor in its job, and 1,325 with one. The waits of collective calls have since followed.

The largest gain for raw strips was [another cipher](which-cipher.md).

## What did not

These are of a quiet Zen 3, over TCP and unsealed, in turns. The intervals are from 0.03 to 0.08.

| The rate, over that of the library as it is | Sleep at once on a shared core | One yield in place of three | The floor |
|---|--:|--:|--:|
| 27 ranks on 8 cores, 64 KiB | 0.99, with 6% less processor time | 1.00 | 1.18 |
| The same, sealed | 1.06 | | |
| The same, unsealed, 64 bytes | 1.03 | 1.01 | 1.45 |
| 64 on 8, 16 KiB | 0.93 | 0.97 | 1.38 |
| 4 on 2, 16 KiB | **0.83** | 0.96 | 1.23 |
| 8 on 8, 64 KiB | **0.81** | 0.86 | 1.10 |
| 27 on 32, 64 KiB | **0.75** | 0.82 | 0.87 |

With a core for each rank, one slow yield starts the sleeping. We think that wake-ups then draw ranks onto one core, which keeps it going. On nine hosts of one or two cores, on a busy machine, sleeping at once made 1.04 ± 0.11 and 1.00 ± 0.07.
The main job's steps are slow enough that it sleeps at once already.

| With 27 ranks on 8 cores, sleeping at once, and fewer timers and counts | Of the floor |
|---|--:|
| Unsealed | 0.85 |
| One read and a copy, in place of a peek, an `ioctl` and a read into place | 0.84 |
| A plain send from the outbox, in place of `sendfile` and its three other calls | 0.81 |
| A plain send and one read, which is two calls for a strip | 0.81 |
| One path | 0.85 |
| No yield before a sleep; on nine hosts that cost 2% to 5% more processor time | 0.87 |
| Sealed with GCM: stamped; with every byte written | 0.53; 0.61 |
| Sealed from the outbox, with no copy for a resend | 0.53; 0.62 |
| That, with one system call for all six strips | 0.51; 0.56 |

Leaving the hand-off timer alone while it is far off, together with the rarer counts, gained 0 to 1%. It saves calls only in steps of under 3 ms, and was not kept. The seven calls are made only within one host, since a sealed strip always took two.

## Not built

| | Why not |
|---|---|
| Waking once for all of a step's strips | The slowest host sets the pace, and finds its strips waiting. A rank that is deaf to its other sockets needs a timer to answer gets and probes, which is the wake-up again. |
| Opening a record straight into the inbox | It saves a copy from the cache, which was 3% of a raw step. The fetch of the cold inbox would remain, and unchecked bytes would lie in the heap. |

## The limit

On loopback nine tenths of the floor's time is the kernel's, and the library makes the same packets. With 64-byte strips a rank's step took 139 µs against 90: 21 more in user code, 14 in reads that acknowledge, and the rest in sends and waits.
Sealing adds two passes of the cipher, at 5.7 µs each for a strip, to the floor's 37 to 51. So sealed raw strips cannot pass 0.76 to 0.82 of the floor, even with a library that costs nothing else.

## Wrong guesses

- That the count of calls measures their cost. Going from seven to two lost 5%.
- That yields on a shared core are waste. They often run the rank that is awaited, and save a sleep.
