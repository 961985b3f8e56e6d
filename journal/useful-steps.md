# Useful steps with a host lost every minute

## The problem

The first attempt made 66% to 79% of a calm run's steps, against a target of 85%. It stepped at 177 a second before the first takeover and at 140
afterwards, and we did not know why. So the example learnt `--log-every`, `bench/timestamps.py` logs each machine's stolen processor time and traffic beside it, and
`bench/useful_steps.py` assigns every second of a run to standing still, repeated steps, saving or useful work.

All figures are from sixteen virtual machines of two cores and two to four spares. Their traffic goes through tunnels that use those cores, and their speeds differ by up to a factor of two.

## The slowdown was the machines

We suspected compression. Each recovery starts its trials again, and 140 to 177 is almost exactly the ratio of raw strips to compressed ones. That was wrong: in a run with three
takeovers, the job sent 3.3 MB a step before and after each of them. Placement and a wavefield that compresses less are ruled out by the same figure.

The rate followed the time stolen from the worst machine, by other tenants of its hardware. It was 110 with 30% stolen, and 85 with 48%. **A calm run with no checkpoints fell from 147 to 100 steps a
second within eight minutes,** at constant traffic. So the ratio of two runs of ten minutes is uncertain by about a fifth. The table below gives that ratio, and also one against the undisturbed steps of
the same run, on the same machines in the same minute. The second would not show a cost that every step pays, such as the polls'.

## The save was too gentle

With the old code, one run of four minutes and three losses spent 4.0% standing still, 1.8% saving and 12.0% on repeated steps. A save took 2.7 s, which a failure adds to the lost work. It kept only 128 KiB
in flight, and each such window then waited for an acknowledgement that the receiver may hold for 40 ms.

We had compared windows before, in separate runs, and [the drift chose the wrong one](checkpoint-pacing.md#behind-the-exchange). This time one run took four ways in turn, ten checkpoints each. The cost is
what the steps during a save took beyond the steps on both sides.

| 3 MB on each of 64 ranks | Cost, with its standard error | A save takes |
|---|--:|--:|
| 128 KiB in flight | 0.255 s (0.020) | 2.31 s |
| 384 KiB | 0.166 s (0.009) | 0.93 s |
| **4 MiB** | 0.137 s (0.013) | 0.38 s |
| Blocking | 0.129 s (0.006) | 0.20 s |

The gentle save costs twice as much. Our explanation is that each step waits for whichever host has been delayed most, so delays at different moments add up, and delays at one moment overlap.
**On these machines, saving in the background hides nothing.** We kept it, with 4 MiB, because it costs no more than blocking, and can hide a disk or a slow link. With 64 MiB of state, in one run each,
1, 4 and 32 MiB cost 1.55, 1.46 and 1.43 s, and took 3.2, 2.4 and 2.3 s.

The price is that a few steps are very late, where many were a little late. A program that paces itself may prefer the old way, so the window is a setting. We did not measure such a program.
The old default is in commit `c5ce31d`.

Two smaller changes went in with it, and were not measured apart. The assumed time between failures now counts as a tenth of an observed failure, not a quarter. And the example keeps its receivers'
samples in the order of time, so that a save finds one changed stretch and not one for each receiver.

## The table

The code is about that of commit `2d514a5`, and for the second runs that of `0df7022`. A host was lost by cutting it off silently for 15 s, after which it returned as a spare.
Host 0 was among them. Slow hosts were moved only in the last two rows. Every run ended with the checksum of a calm run.

| | Target | 64 ranks, 64 x 64 x 64 cells | 32 ranks, 64 MiB |
|---|--:|--:|--:|
| From a host's silent loss until rank 0 steps again | 5 s | 2.8 to 3.9 s, in 20 losses | 3.9 to 4.5 s, in 10 losses |
| Useful steps in ten minutes, against the same run's undisturbed steps | 85% | 86.2% and 88.6% | **66.0%** |
| The same, against a calm run 5 to 50 minutes earlier | 85% | **80.1%** and 89.0% | **67.8%** |
| Checkpoints' cost at the interval for a loss each ten minutes | 3% | 1.5% and 1.6%, over 93 and 105 s | **3.7%**, over 524 s |
| A host at half speed, with a spare free | 90% within 60 s | Moved after 19 s, twice: 122, 75 and then 128 steps/s in the second run | Moved after 23 s: 19.0, 18.4 and then 19.6 |
| Steps computed twice in a drain | 0 | 0, three times; it stood still for 0.7 to 0.9 s | 0; it stood still for 5 s |

| Where the ten minutes went | Standing still | Repeated steps | Saving |
|---|--:|--:|--:|
| Small blocks, first run | 5.4% | 5.9% | 2.5% |
| Small blocks, second run | 5.0% | 3.6% | 2.7% |
| 64 MiB | 6.9% | 21.2% | 5.9% |

- The long calm run with the small blocks averaged 118.5 steps a second, and the runs with losses made 94.9 and 105.5. A calm run of 69 s just after the second made 143.8, against which that would be 73%.
- To look for a cost that every step pays, four pairs of 16 s ran in turn. With checkpoints they made 131.6, 134.1, 138.9 and 130.5 steps a second, and without them 139.1, 135.2, 145.1 and 119.4. That is
  0.7% by the means and 3.1% by the medians, so a small cost of that kind is not ruled out.
- The first small run had eleven losses, since one machine was really taken away.
- Of the 3.1 s of standing still, about 2.3 are detection, 0.2 the takeover, and 0.5 the spare's set-up, the restore and the rebuild.
- The first losses cost most, up to 11 s and with 64 MiB 36 s, because the interval is still the one for a loss each ten minutes. `seconds_between_failures` avoids that.
- With 64 MiB a checkpoint costs 1.4 s, since each host sends and receives 160 MB. Young's formula then allows about 67% and 3.5%. Only fewer bytes would do better.
- In a third run with the small blocks, the slow host stayed for all of its 45 s. Three earlier moves had used every spare, and a machine that has given up its index for being slow or unreliable is not moved to.

## What grew with the job

- **The poll came to set the pace.** With 1,024 ranks of 16 x 16 x 16 cells on the same machines, the job made 9 steps a second with a checkpoint object, and 47 without. A poll took longer than its period of
  250 ms. That slowed the steps, so fewer fitted into the period, until every step waited for a poll. The period is now twice what the latest poll took. The job then made 47 before its first full
  checkpoint and about 38 afterwards, in one run. We did not trace that drop. Each rank then has ten more peers to watch, and there were 64 ranks on two cores. A killed rank stopped that job for 1.9 s.
- **A drain changed most members' holders.** The leaving host was taken out of the ring, which shifted every distance. On 1,000 hosts that would have opened thousands of connections, and sent whole shards
  again in the rebuild. Now only the shards on the leaving host move. This was found by reading, and has a unit test.
- **Not changed:** survivors that take a lost host's ranks still shift the ring. And a job's first save connects each host to ten new ones, in the background.
