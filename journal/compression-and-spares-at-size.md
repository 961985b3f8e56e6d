# Compression, spares and checkpoints at size

## The problem

All three had been measured on sixteen machines of two cores. Tidewater's machines have one core, and there are a thousand. This is the step between: 130 one-core virtual machines,
of which five were spares. [The launchers](launchers-at-scale.md) were first tried on 960 namespaces. The runs are at commit `8afc69f`, and the rates are in `bench/results/capacity.jsonl`.

## Rates

500 ranks on 125 machines, in turn with bare sockets at their best setting (CUBIC, and under loss a 5 ms retransmit timeout; BBR made 45). Runs were of 500 or 1,000 steps, and none had a wrong byte.
They were flat out, so no step can be late. The floor's rate is its slowest machine's, and its percentiles are its median machine's.

| | Steps a second | Floor | Ratio | Target | p99, ms | p99.9, ms | Processor, µs a step |
|---|---|---|--:|---|---|---|---|
| `--data wave` | 67.2, 74.2, 75.2 | 50.5, 49.6, 51.4 | 1.47 | 1.4 | 47 to 61 | 64 to 148 | 653 to 669 |
| At 0.1% loss | 66.8, 64.6, 66.2 | 45.7, 49.6, 47.2 | 1.40 | 1.4 | 53 to 56 | 74 to 158 | 775 to 798 |
| `--data random` | 48.4, 48.0, 45.3 | 50.5, 49.6, 51.4 | 0.95 | 1, **missed** | 66 to 72 | 90 to 296 | 511 to 536 |

- The first rehearsal made 1.36 times the floor, with a ratio of only 2.5. That showed [a jump in the data being taken for noise](when-to-compress.md).
- **Random data.** The floor writes and checks one word in each 4 KiB. With `--stamp`, which does the same, one rehearsal made 48.1 against the floor's 46.1, while checking every byte made 44.5. So the miss is about what the checking costs.

**One large job against jobs of sixteen: 0.70, against a target of 0.9.** Seven jobs of `halyard-seismic`, side by side on 112 machines, made 47, 50, 59, 60, 62, 65 and 66 steps a second.
One job on the same machines, with 18 spares, made 39.7 between its checkpoints. After two slow hosts had been moved it made 42.3, which is 0.89 of the slowest small job.
Moving cannot close the gap, because the machines' speeds are spread widely and change within minutes: the two were moved only after 115 s, when one had fallen to 71% of the median and the other to 49%.

## Faults

512 ranks. Each machine dropped packets by a rule of its own, and a victim's launcher was killed 10 s later. Times are from the first rule.

| | Slowest answer | Every rank recovered or stepping | Others evicted |
|---|--:|--:|---|
| Two hosts (1.6%) cut off at once | 2.35 s | 2.94 s | none |
| The same, reaching each machine at a random moment within 5 s | 2.37 s | 7.60 s | none |
| Host 0 | 2.47 s | 2.90 s | none |
| One host under `halyard-seismic`, seven times | 2.27 to 2.48 s | 3.29 to 3.73 s | see below |

Three more single losses are left out of that row: two came within seconds of a move, and one found no spare. Start-up with spares took 0.8 to 1.2 s.

**A host lost every 60 s, five times: 78% useful steps** (29.0 a second against a calm run's 37.2), with the calm run's checksum. The target was 70%. Repeated steps took 11% of the time, standing still 7% and saving 4%.
The run also had two moves of slow hosts, and two evictions that we had not caused. Two other such runs, one of which missed the target, are described below. Eighteen of the machines were replaced between the calm run and this one.

## What went wrong

**The provider took back seven machines at once, and three minutes later eleven more,** in the middle of the first run with losses. One spare was left, and survivors took the other ranks within 12 s and 20 s.
The seven held too many shards of one state, so the job said so and started again from step 0. The eleven happened not to. By default a state is lost if its owner goes together with two of its five holders,
which is likely once 5% of the hosts go. A wider code would cost more bytes and more connections at every save; a shared directory is the cure that exists. Our script ended that run after ten minutes, at step 8,780 of 9,500, so it has no checksum.

**Four healthy hosts were evicted,** two in each run with losses, because heartbeats did not pass between two hosts. Each pair held each other's checkpoint shards, and none were neighbours in the grid.
We suspected the library, though 2,360 seeds of the simulator showed no such eviction. So a third run had a separate UDP beat, twice a second, between ten such partners of each machine.
**It was the network.** In 345 s it held packets for 2.1 to 3.4 s on six pairs of machines, and for 1.4 s on another. Two evictions fell in that time, and each was between the pairs that the beat had found stalled at that moment.
Checkpoints add about ten pairs for each host to the six of the grid, so they more than double a job's exposure to this. On 1,000 such machines it would be an eviction every 20 s or so, unless `HALYARD_FAILURE_TIMEOUT` is raised.

That third run also lost three machines to the provider after its spares were used, and had two more such evictions. It made **64%** of the calm rate over its first five minutes, and 56% over the whole. Its checksum was the calm run's.

**Our own mistakes.** Once the spares were started a minute before their job, and had given up when it came. Once the faults were set for fixed times, which had passed when the command arrived, [as they did before](large-networks.md).
Each machine now counts from the moment at which its launcher met the others.

## The model of version 0.1

The manual once sized a job by a fit to 18 runs on sixteen one-core machines: a step was 1.24 x max(4.3 ms, (1.31 x ranks x compute + strips x a strip's cost) / cores), where a raw strip cost 1.07 ms and a compressed one 0.72.
It was from 35% below to 9% above 16 other runs. Its factor for size stood for the slowest machine, which [at 490 machines](where-the-time-goes.md) came to 3.5. So the model and its script have gone.
