# The slowest repair

## The problem

At 0.1% loss [216 machines kept about 0.6 of their clean rate](step-at-size.md#a-quieter-216). Those runs were minutes apart, on machines whose speed moved twofold.
A lost strip holds its receiver until it is repaired, and the delay spreads by one rank in each step. So the slowest chain of ranks meets a loss in every fourth step or so, in any job of a few hundred ranks or more.

## The questions for real machines

On one machine a packet is cheap, so it cannot answer these. 64 two-core machines are enough.

1. At 0.1% loss, how much of the rate goes in repairs, and how much in what the library does once it believes in loss?
2. Does a receiver that reports a gap, or a strip that it has long awaited, repair sooner?
3. How much of [the slowest steps](slowest-steps.md) is ours?
4. In a second run: what share of the clean rate does the chosen design keep? Does a network's own loss act as the filter's does? Do [batches](host-batches.md) gain?

## Loss that takes turns

A socket filter drops packets at random before TCP sees them, and can change between [turns](taking-turns.md). It is now `--loss` in a variant. The designs were switched within one process by [this patch](trials/loss-and-heartbeats.patch).

These are 256 ranks with a sealed, compressed wavefield, in 19 rounds; a figure in brackets is from another run of 14. **The machines were crowded:** four lost over half their time to other tenants, and the clean rate was 68 steps a second.
So the rates are good to only 0.1, and the packets and processor time say more. Packets are those of one machine in a step, with its tunnel's own.

| At 0.1% loss | Of the clean rate | Packets | A rank's µs | p99, ms |
|---|--:|--:|--:|--:|
| No loss | | 79 | 851 | 59 |
| No loss, but acting as under loss | 0.95 ± 0.09 | 109 | 1,004 | 64 |
| As it was: one path, and early probes | 0.91 ± 0.11 (0.90) | 112 | 1,017 | 69 |
| The same with BBR and the short retransmit timeout | (0.92 ± 0.11) | 2 fewer | 75 fewer | |
| One path, and no early probes | 0.87 ± 0.11 | 88 | 865 | 80 |
| **Two paths in turn; the receiver reports a gap** | 0.89 ± 0.11 (1.03) | **83** | 891 | 71 |
| That, and a reminder for a last missing strip after 1 ms | 0.81 ± 0.08 | 108 | 1,430 | 75 |
| After 2 ms | 0.80 ± 0.06 | 106 | 1,271 | 72 |
| For every missing strip, after 3 ms | 0.76 ± 0.09 | 148 | 1,129 | 86 |

**Believing in loss cost two fifths more packets and a fifth more processor time, with or without any loss.** Nine packets came from keeping to one path, where TCP acknowledges by itself, and over twenty from probes, which every slow step drew.
Reminders lose, since nearly every long wait is for a stalled machine, and each needs a timed wake-up too.

On one machine, 27 one-rank hosts with a round trip of 2 ms were bound by their four cores. At 0.1% every design kept 0.95 to 0.98. At 1%, with Reno and the usual timeout:

| At 1% loss | Of the clean rate, in three runs | p99, ms |
|---|--:|--:|
| One path, and early probes | 0.77, 0.78, 0.81 | 38 to 41 |
| Gaps, and no early probes | 0.72, 0.69, 0.75 | 52 to 55 |
| Gaps and early probes | 0.78, 0.70, 0.80 | 22 to 36 |

## The choice

- **Strips go on taking two paths in turn.** One that overtakes another is reported at once. The sender then suspects the slow path, copies the strip onto the other, and probes, which makes TCP mend it.
  That is as quick as a next strip on the same path, and costs nothing until a loss. It needs no belief in loss either: the first loss after a clean spell used to cost 40 ms.
- **A far peer's strip is probed only after three usual steps.** That still finds a loss which no strip follows. Near peers and long steps keep their early probes, which are cheap or needed there.
- **Strips of three packets or more are treated as before.** We first landed the design for them too. At MTUs of 1,500 and 9,000 it made 0.88 to 0.96 of the old rate, each ± 0.2, for 6% to 14% more processor time: a whole strip was copied for one lost packet.
- **Heavy loss is treated as before,** since nothing beat that at 1%. But it now takes six recent losses. By the rate alone, a process at 0.1% had a run of bad luck within minutes, and stayed tuned for heavy loss for good.

**The price:** paths whose delays differ by more than a step's work draw needless copies, up to the budget of one byte in 16. Behind starved delay queues on one machine they were 0.7% of the bytes.
There, in turns with the old build, 27 hosts made 0.98 ± 0.03 of its rate with no loss, 1.05 ± 0.03 at 0.005%, 1.01 ± 0.05 at 0.1% and 0.98 ± 0.06 at 1%. At the two light rates the slowest step fell from over 50 ms to 12 and 20.

A probe in place of the copy measured the same on one machine, but takes a round trip longer. A small packet behind each strip, or each strip sent twice, would double the packets, and were not built.

## The result

These were 64 other machines, as crowded, at about 60 steps a second. **The aim of 0.85 was for quiet machines, and we had none.**

| At 0.1% loss | Ratio | Packets | A rank's µs |
|---|--:|--:|--:|
| Lossy over clean, by the filter: 56 rounds | 1.07 ± 0.12 | 84; 91 | 863; 874 |
| New over old, by the network's own loss: 45 rounds | 1.05 ± 0.17 | 99; 122 | 847; 945 |

So the loss no longer shows, and a fifth of the packets and a tenth of the processor time are saved. A gain in steps is not proved. Both kinds of loss drew the same retransmissions, 0.03 for a machine's step.

## Wrong guesses

- That the time went in repairs. On crowded machines a repair is lost among the stalls.
- That a receiver which lacks only one strip knows enough to ask for it.
- That BBR might suit crowded cores. The floor's Reno and CUBIC had been chosen after connecting, and so went on pacing.
