# Two halves cost less than one strip

A filled gap now [draws no acknowledgement](network-modes.md) at all.

*Calm weather* here means that no loss has been seen lately, and the *floor* is the bare-socket baseline.

## The problem

On small virtual machines a tunnel carries each packet on the ranks' own cores, so [the cost is by the packet](cpu-limited-machines.md). Their packets hold 60,000 bytes, and a strip needs two.
TCP answers every second packet at once, so each strip costs three. With strips of 56 KiB, whose one packet is acknowledged on the next strip back, the floor made 139 steps a second and not 92.

## Options

We tried them first on the floor's 350 lines, where each takes minutes. These are 27 one-core machines with four ranks each, and two runs of each variant. Packets are for one machine, in 300 steps.

| Bare sockets | Steps a second | Packets |
|---|---|---|
| As it is, with CUBIC | 88, 97 | 13,900 |
| Shorter turns on the core, or `SCHED_BATCH`, so that the tunnel finds several packets at once | 90 to 96 | 13,900 |
| Only peek at a strip until our own has gone, with a small receive buffer, so that TCP holds its answer back | 92, 94 | 13,300 |
| Two sockets for each neighbour, with 8 KiB on one | 105, 107 | 11,700 |
| Two sockets, with half on each | 108, 114 | 11,500 |

Halyard has two paths to each peer already. The first half goes bare on the second path, and the other carries the signal, fenced behind it. So the wire format is unchanged.

The same cut in Halyard at first gained nothing (83, as before), and sent 14,100 packets. The halves often cross, and a fragment that filled a gap drew an acknowledgement of our own.
It now does so only if the last acknowledgement went alone, as it does when a quiet has asked.

| 27 machines, steps a second | Whole | Halved | Halved only in calm weather | Floor |
|---|---|---|---|---|
| No loss, five runs | 80 (79 to 82) | **97** (96 to 98) | | 98 (93 to 98) |
| No loss, three earlier runs | 84 (79 to 85) | 98 (92 to 103) | 99 (84 to 103) | 100 (98 to 100) |
| 0.1% loss, three runs | 82 (82 to 84) | **94** (92 to 99) | 92 (87 to 94) | 97 (97 to 100) |
| The same, one run of 7,000 steps | 78 | 89 | | |
| 1% loss, runs of 300 steps | 73, 80 | **72, 74** | 70, 70 | 92, 95 |
| The same, of 1,500 | 73, 76 | 74, 75 | | |

On 300 machines the gain was less: from 58 (57 to 60) to 62 (57 to 64), and from 58 to 63 at 0.1% loss, against the floor's 67 and 68. On 1,000 the two were not compared, and Halyard made only 0.83x of the floor,
where on other machines it had made 0.95x without halving. We do not know why the gain shrinks with size. Stalls of the slowest machine may simply set more of the pace.

With one rank on each of the 27, paced at 200 steps a second, the p99 fell from 19 ms to 6. The variants are in commit `0e717c6`.

## The choice, and its price

A put is halved in any weather, if it needs just two packets of at least 32 KiB, the peer is far, both paths are in order, no more than one such put is in flight, and no quiet is expected.

- **A loss is found later,** since no second packet follows to show it. At 1% loss that uses up the gain, and the p99 went from 53 ms to 76 in the short runs, and from 54 to 58 in the long.
- **Close by it loses 10%.** Between namespaces on one machine a packet costs less than the second system call: 432 steps a second against 480. Hence the rule that a path's first round trips must have taken over 100 µs.
- It does nothing for ordinary packets of 1,500 or 9,000 bytes.
- Bare sockets can play the same trick, and are then 10 to 15% ahead again. The floor in our tables does not.

Left out: with the kernel's short timeout off, halved strips made 92 and not 89 in the long run at 0.1%, and 79 and not 77 at 1%, since that setting also hurries TCP's acknowledgements. Those are
one and two runs. Reading halves straight into place, or never doing so, and asking TCP to delay its first acknowledgements, made no difference that we could see.

## Wrong guesses

- [That halving had been tried and did not help.](counting-packets.md) It was tried on noisier machines, with early probes, and with the acknowledgement of gaps still in.
