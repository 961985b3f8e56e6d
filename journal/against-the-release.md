# Is a step slower than in the last release?

## The problem

The figures that we lead in were not to fall, and sealing's cost was to be measured against 48d5a931. The last runs had 0.7 of the floor with 27 ranks on eight cores, where that release had had 0.75 to 0.86, and 0.8 of the best peer for the grid, where it had had 0.9.
But those were of other machines and [another floor](calls-and-wake-ups.md#the-floor-was-too-slow), and the 0.8 was sealed. So `bench/releases` now runs several builds in turn on one machine.

Unless a line says otherwise, that is a quiet virtual machine with 32 cores of an AMD EPYC. Each series had a fresh one, so compare only within a row. Single runs of a second lie up to a tenth apart.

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
