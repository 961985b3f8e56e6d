# Is a step slower than in the last release?

## The problem

The figures that we lead in were not to fall, and sealing's cost was to be measured against 48d5a931. The last runs had 0.7 of the floor with 27 ranks on eight cores, where that release had had 0.75 to 0.86, and 0.8 of the best peer for the grid, where it had had 0.9.
But those were of other machines and [another floor](calls-and-wake-ups.md#the-floor-was-too-slow), and the 0.8 was sealed. So `bench/releases` now runs several builds in turn on one machine.

Unless a line says otherwise, that is a quiet virtual machine with 32 cores of an AMD EPYC. Each series had a fresh one, so compare only within a row. Single runs of a second lie up to a tenth apart.

## Against the release

The first series is of 9837de8f, and the later ones have the two changes below. Each cell is the release's mean, and then ours, of three to eight runs.

| Not sealed; steps a second unless it says otherwise | First series | Later ones |
|---|---|---|
| 27 ranks on 8 cores, TCP: stamped | 801, 794 | 882, 871 |
| The same, a raw wavefield | 540, 569 | 627, 648 |
| 27 ranks on 32 cores, TCP: puts | 2,400, 2,240 | 3,090, 3,150 |
| The halo object | 2,990, 2,790 | 3,290, 3,200 |
| Its outboxes and inboxes | 2,550, 2,540 | 2,900, 2,960 |
| The grid | 2,440, 2,350 | 2,700, 2,790 |
| The same on shared memory: puts | 23,700, 22,800 | 25,200, 25,600 (medians) |
| The halo object | 23,600, 24,000 | 28,400, 28,200 |
| The grid | 4,900, 4,680 | 5,530, 5,400 |
| The grid, 8 ranks: TCP | 3,750, 3,360 | 3,420, 3,420 (medians); 4,060, 3,900 |
| Shared memory | 10,700, 10,060 | 9,320, 9,880 (medians); 11,900, 11,510 |
| 216 ranks, TCP: raw | 164, 159 | 163, 159 |
| Compressed | 53, 63 | 54, 65 |
| A rank's µs at 200 steps a second | 445, 437 | 469, 451 (medians) |
| Strips of 3,000 bytes on shared memory: C; Fortran; Python | 60,300, 60,000; 55,200, 59,700; 8,480, 8,160 | 58,900, 58,400; 58,200, 57,600; 7,450, 7,460 |
| Of 50,000 | 6,750, 6,070; 6,360, 6,280; 3,600, 3,750 | 6,110, 6,110; 5,530, 5,160; 3,540, 3,550 |
| Of 1,400,000; later, one run | 56, 54; 47, 44; 30, 31 | 68, 64; 42, 42; 36, 38 |
| An 8-byte put over TCP, µs | 7.5, 7.6 | 8.7, 8.8; 7.1, 7.1 |
| Millions of those a second: shared memory | 13.8, 24.6 | 13.0, 21.4 |
| **TCP** | 2.81, 2.72 | **2.90, 2.69; 2.95, 2.72** |
| **Puts with 1% of strip-sized packets lost:** runs of 1 s | | **1,930, 1,780;** 1,770, 1,640 (medians) |
| Runs of 7 s | | **1,860, 1,770** |
| With 1% of 1,500-byte packets lost | | 464, 451 |

**Two figures have fallen, and [we could not mend them](#the-two-that-fell).** Both still lead the peers, under loss by 2.65 times. Several others are 2% to 3% lower in most series, which these runs cannot tell from nothing.

## The two that fell

Neither is the price of the cipher or of the checksum, which are not used within one machine. We narrowed each to a stretch of the history, and found no single line to blame.

| Means of runs in random order | Steps a second at 1% loss; ten runs of 2,000 steps | Millions of small puts a second; eight runs |
|---|--:|--:|
| 48d5a931 | 1,840 | 2.98 |
| 6c37edc9, before the frames were sealed | 1,850 | 2.90 |
| d5c708af, with the seals and their cipher | 1,810 | 2.86 |
| 16511d1e, with [fewer wake-ups](calls-and-wake-ups.md) and [the new repair](slowest-repair.md) | 1,740 | 2.86 |
| 489f8679, with [the shorter put](small-puts.md) | 1,730 | 3.04 |
| febe7897 | 1,680 (nine runs) | 2.83 |
| The same, with a resend's copy always made by `memcpy` | 1,620 | |
| The same, with [the rare cases in functions apart](trials/plain-frames-apart.patch) | | 2.85 |

A mean is good to about 40 steps, or 0.05 million. The first runs are left out, since other tenants took the machine's cores and every build fell, under loss to as little as 340.

**A small put** does a little more in each layer. By callgrind, a put that is sent at once takes 2,563 instructions, where it took 2,462. About 30 are the choice between a sealed path and a plain one, about 40 ask whether the frame is a strip of a slow exchange, and 11 whether its payload lies still; the call itself has become 22 shorter.
That is 4%, and the fall is 5% to 8%. The rate was the release's at 489f8679, and the link's next changes were [those for slow steps](packets-in-a-slow-step.md). But the patch that steps round most of those instructions gained nothing that we could see, so it stays out.

**Under loss** most of the fall lies between d5c708af and 16511d1e. We had guessed that it came from reading TCP's counts only ten times a second, or from wanting six losses before a path is tuned. That was wrong:

| Fifteen runs of 2,000 steps, in random order | Mean | Range |
|---|--:|---|
| 48d5a931 | 1,840 | 1,289 to 2,072 |
| febe7897 | 1,685 | 1,463 to 1,878 |
| Without `kCleanSamplePeriod` | 1,690 | 1,507 to 1,946 |
| Without `kLeastLossesForHeavy` | 1,665 | 1,289 to 1,822 |
| Without either | 1,705 | 1,498 to 1,893 |
| With idle timers left to run out, and no early review | 1,680 | 1,503 to 1,884 |

A series with all three off, and with 1,000 untimed steps first, was spoilt by other tenants: every variant fell below 1,000 at times. Its best runs hint that the builds are level once they are warm, but the runs of 7 s above say otherwise.

## The targets

| | Aim | Measured | What stops it |
|---|--:|---|---|
| What sealing adds to the release's compressed step, 216 ranks | 5% | −12%, −11%; over today's unsealed step, 3% and 2% | Met |
| To its raw step: 27 ranks on 8 cores | 20% | 23%, 15%; stamped, 33% and 27% | Twelve passes of the cipher are at least 68 µs, which is 15% of that step and 21% of the stamped one |
| 216 ranks | 20% | 38%, 43% | Memory: a sealed strip is copied into the kernel and again into the inbox. Those were 17,000 samples, where staging took 3,000. |
| To an 8-byte put | 1 µs | 0.2, 0.2 | Met |
| 27 ranks on 8 cores, of the floor | 1.1 | 0.88, 0.85; on a busy Xeon 0.73. The release made 0.89 and 0.86. | Our copies take 82 µs, and the floor's 135. All else takes 328 against 195: splices, peeks, yields and our own code, in no function over 26 µs. |
| The same, sealed | 0.95 | 0.68, 0.68, 0.65; on the Xeon 0.52 | The cipher alone caps it at 0.80 of a floor of 265 µs, and the copy of checked bytes to the inbox, 46 µs, at 0.70 |
| The grid over the best of its peers' 14 ways | 1.3 | 1.25 (1.18 to 1.27); [on another machine](strips-as-they-come.md#where-one-machine-stands) 0.89 to 1.23 | It makes the peers' passes over a strip. Without the staging buffer it loses the fifth by which it leads. |
| The same, sealed | 1.1 | 0.88 (0.84 to 0.88) | By calculation the cipher alone takes 1.25 to 1.0 |
| 216 ranks, compression on over off | 0.55 | 0.41, 0.39; sealed 0.54, 0.56 | [The memory's bandwidth](cheaper-exact-strips.md#processor-time) |
| A barrier, and a small sum, of the best MPI's time | 0.7 | 1.04, 1.05; the release 1.60, 1.34 | Not studied here; see [the flat round](flat-round.md) |
| Small puts on shared memory, over the best peer | 2 | 1.96 (1.79 to 2.08); the release 1.36 | Within the noise |

Not timed again: the count of system calls, `bench/patterns`, start-up, the peers with 216 ranks or small packets, and anything on real machines.

## What each change gains

Rates over that of the library as it was, from `halyard bench halo --variant`, with the 95% interval. One variant that was given twice came out at 0.97 to 1.01 of itself. [The patch](trials/sealed-step-switches.patch) has the switches, for 9837de8f.

| Sealed, raw strips of 64 KiB | 27 ranks on 8 cores, stamped | The same, a wavefield | 8 ranks on 8 cores |
|---|---|---|---|
| **Encrypt every strip from where it lies** | 1.01 ± 0.03 | 1.00 ± 0.03 | 1.04 ± 0.02 |
| The same as it was kept, three more runs | | 1.02, 1.02, 1.01, each ± 0.03 | 1.07, 1.04, 1.04, each ± 0.02 |
| That, with all six in one system call, as between hosts | 0.95 ± 0.02 | 0.95 ± 0.03 | 1.05 ± 0.03 |
| Copy to the inbox with vector stores and prefetches, not `rep movsq` | 0.99 ± 0.03 | 1.02 ± 0.04 | 0.98 ± 0.03 |
| Fetch the inbox's lines while decrypting, a KiB at a time (only a bound: it acts on an unchecked header) | 0.99 ± 0.02 | 1.02 ± 0.03 | 0.98 ± 0.03 |
| The same, 4 KiB at a time | 0.99 ± 0.02 | 1.00 ± 0.03 | 0.99 ± 0.03 |

Only strips that left together were known to lie still, so the others were first copied to their record: those over 256 KiB, and those that `HALYARD_SEAL_LOCAL` seals. The setting so overstated the cost between hosts.
**Real jobs gain nothing that we could see:** eight launchers with strips of a MiB made 1.01, 0.98 and 1.02, with 1% to 3% less processor time.

| Not sealed, over TCP on one host | |
|---|---|
| **Pack into the outbox, unless the strip will be staged:** 4 ranks, 48 KiB | 1.02, 1.03, 1.03, each ± 0.01 |
| The same: 2 ranks, 128 KiB | 1.02, 1.03, 1.04, each ± 0.01 |
| The same: 27 ranks on 8 cores, 8 KiB | 1.00, 1.00, 1.03, each ± 0.04 |
| The same: 27 ranks on 4 cores of a busy Xeon, whose large cache stages nothing; stamped, and a wavefield | 1.03 ± 0.05, 1.01 ± 0.04 |
| A strip of 128 KiB does not count as urgent, so [the hand-off delay](who-runs-the-loop.md) stays long: 8 ranks | 1.05 ± 0.01 |

A lent strip was packed into a hot buffer, since a busy host stages it from there. Where nothing is staged it was then copied for a resend, and on the Xeon the C library had 14% of the samples. Most of that came back as the cost of the cold outbox.

The last row was not kept. A rank that computes between its start and its wait would leave such strips in the kernel for 8 ms in place of 1. On a real network that can stall the sender, and we had no network on which to see what that costs.

| The grid object, 8 ranks, not sealed; five rounds of steps a second | |
|---|---|
| 48d5a931, twice in each round | 3,152 to 4,170; mean 3,683 |
| Before these changes, twice in each round | 3,156 to 4,187; mean 3,727 |
| No strip taken before the last has come | mean 3,675 |
| Idle timers left to run out, as in the release | 3,610 |
| Always packed into the outbox | 3,607 |
| No staging buffer; with the outbox too | 2,926; 3,124 |

## Wrong guesses

- That the grid had lost a tenth. The first three rounds gave 3,669 to 3,800 for the release, and 3,252 to 3,441 for today's code. We wrote a switch for each suspect, and ten more runs of each showed no loss to explain. Three runs whose ranges do not overlap prove little here.
- That the wait for the cold inbox could hide behind the cipher. The copy is 9% of a sealed step's samples, and prefetching saved none of it.
