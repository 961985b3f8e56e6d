# The same blocks in other shares

**It is built and exact, but it has not been seen to gain on real machines.** The work is [a patch](trials/same-blocks-other-shares.patch), which CI has not run. [What is done and left](#done-tested-and-left) is at the end.

## The problem

At 3,920 ranks [the median machine is 70% idle](where-the-time-goes.md), and a handful set the pace. Fewer ranks for slow hosts [had gained by hand](when-to-balance.md#among-dozens-of-hosts), but that was a recut. It changes bits, and so needs `--balance`.

## The mechanism

A rank already has a *home* beside its host, for the sake of guests. The grid's placement, the order of sums and a checkpoint's layout go by homes alone. So a shape now keeps the homes that it had, and a *deal* changes only which consecutive ranks each host runs.
It is a resizing in every other way, with the same trial and way back. `halyard resize --shares 1,6,5 --same-blocks` makes one by hand. Rounded strips and unmarked state are no obstacle.

| Option | |
|---|---|
| A slow host's ranks become guests of others | Few ranks move, but a guest has five or six faces to other hosts. Not built. |
| **Every host keeps a run of consecutive ranks** | Those follow the placement's serpentine path. By our count a run of eight has 24 outer faces when it is aligned, and 26 or 28 when not. Nearly all ranks change their host. |

A job is *tied*, and never dealt, once any rank has asked for a rank's host or for a pointer to its memory, which every OpenSHMEM program does. So it is if it uses MPI, or a rank other than 0 has declared a file on a local disk. Smaller groups' checkpoints are refused too.
A host gains ranks only as far as it has room for guests, and they count against `--max-guests`.

## The policy

Each host reports how *occupied* its cores were: busy, in interrupts or stolen. Its time is taken to rise with the power 0.83 of its ranks, and a step to be the most occupied host's time and what that one had idle.
Only hosts with more ranks than cores take part, and a spare comes first. `HALYARD_MOVE_SLOW_HOSTS=off` turns off both.

Shares are chosen from the first third of 90 s, and must add a fifth in each third and in the last 15 s. The time grows to four times the longest spell of like strength, or twice for a host that has always been slow, and at most to five minutes.
The job goes back if 21 s show a loss, or once the cause has gone. It then rests for 3 minutes, and twice as long each time.

### In the simulator

Hosts have eight ranks on two cores, and pay for their real outer faces. Speeds swing by 14%. In the rows with spells, each host is at 0.3 to 0.9 of its speed for a fifth of the time. Each cell has the runs of 40 that lost steps in ten minutes, and the mean against a job that never moves.

| Rule | 16 hosts, spells of 10 s | Of 30 s | 64 hosts, of 30 s |
|---|---|---|---|
| Chosen in one half, and 15% in the other | 18; 0.987 | 36; 0.975 | 36; 0.965 |
| A: 15% in each third, and patience for other hosts' spells | 14; 0.990 | 34; 0.975 | 12; 0.991 |
| A, chosen in the first third | 3; 0.998 | 20; 0.988 | 6; 0.994 |
| A, with patience for the relieved hosts' past spells too | 5; 0.997 | 9; 0.993 | 4; 0.998 |
| Both | 2; 0.999 | 4; 0.997 | 0; 1.000 |
| Both, and 20% | 2; 0.999 | 3; 0.997 | 0; 1.000 |
| **That, made less patient after the first real runs** | 0; 1.000 | 6; 0.997 | 3; 0.998 |

The last row also lets a host gain a quarter in place of a half. On the recordings that gained as much afterwards, and its proofs were steadier.

| The last rule: the mean; the worst | 4 hosts | 16 | 64 |
|---|---|---|---|
| Only swings, or spells of 3 s | No move | No move | No move |
| Spells of 10 s | 0.998; 0.91 | No move | No move |
| Of 30 s | 0.994; 0.95 | 0.997; 0.95 | 0.998; 0.95 |
| Of 300 s | 1.03; 0.96 | 1.12; 0.95 | 1.04; 0.96 |
| One host at a third of the speed | 1.62; 1.30 | 1.99; 1.80 | 1.55; 1.30 |
| Six that are so in two of five spells of 6 s | | | 1.29; 1.20 |

Four such hosts of 512 gave 1.77. **The aim that noise never causes a losing move is missed.** A lone spell of a minute moves nothing, but a longer one, or several in a row, can pass for a slow machine.

    build/tests/bin/launch_test --gtest_also_run_disabled_tests --gtest_filter='Dealing*Table'

On one machine, with four hosts of one core and busy loops on one, an earlier rule dealt 5, 4, 2 and 5 ranks. It promised 27%, and the solver gained 21%. The rule before that had made no move in 130 s.

## On real machines

The question was whether slow machines last long enough for a proof, and whether the job then gains what the model says. One machine has no tunnels and no tenants of its own. We had two sets of 64 two-core machines, with 512 ranks of the solver and blocks of 64³ cells.
To *slow* a host, a real-time loop took 70% of each core. The patch has the recordings, as `bench/results/same-blocks-other-shares.txt`.

| Steps a second | Even shares | Dealt | The policy |
|---|---|---|---|
| The first set, by hand in turns of 13 s | 53.7, 60.6, 58.5, 62.6, 64.4 | 58.5, 56.1, 59.7, 53.9, 75.9 | No move in 200 s, at 50.0 |
| It with three hosts slowed | 30.2 and 22.4, with the policy off | | No move in 175 s, at 23.3. A second run was cut short. |
| The second with three slowed, by hand in turns of 10 s | 16.5, 18.1, 18.1; and 17.0 with the policy off | 23.7, 14.2, and 18.7 over 3 s | The last rule: no move in 135 s, at 19.3 |

By hand, the first set's five most occupied hosts got 4 to 7 ranks, and the second's slowed ones 2. Others got 9.

- **Every bit was the same.** All 18,801 shares of the checksum from the two jobs that were dealt by hand, through 14 deals, equalled those of the run that never moved. A deal stood for 1.4 to 2.4 s, and about 4 s with slowed hosts.
- **No gain shows beyond the noise:** 60.8 against 60.0, and 18.9 against 17.6. For the first the model had promised 13%, from the run before it.
- **The reason seems to be that the slow machines are many, and change.** The median one was 21% to 50% occupied, but in most windows several were above 75%, and others came within half a minute. Relieving three leaves the fourth, and whoever gains ranks may be next.
  On the first set, even shares chosen with hindsight would have added 21%. On the second they would have added 44%, yet those chosen from 30 s gave from -10% to 17% in the next minute.
- **In the second row the policy was too patient.** Other hosts' weaker spells of a minute made it wait. On the replay the last rule moves after 90 s, and the model gives it 43% afterwards. That rule was tuned on this very recording, and stays on the other two.

**A wrong guess:** that the gain of 42 steps a second against 25 would recur. That set had a machine four times as slow as the median, and these had none that lasted. Among 490 machines more will last, but the passing ones will be worse too.

### Whether the newer data path has lost speed

On the first set, calm jobs of 11 s ran in turns. 4f8d61ca made 62.8, 57.3, 61.2 and 48.3 steps a second. 08d734b0 with this patch, which is idle without `--restarts`, made 55.9, 62.9, 47.9 and 49.5.
The ratio is 0.95 ± 0.07, so a loss of a third is ruled out, and one of a tenth is not. Neither had link-time optimisation. `--balance` with busy loops was not run again.

## Done, tested and left

Apply it with `git am journal/trials/same-blocks-other-shares.patch`, and then correct this page's first lines and the line on balancing in [what is left](what-is-left.md). It has the code, the manual's lines and the tests. It deals by default.

| Tests | |
|---|---|
| `deal.*` | Blocks and a sum that depends on its order stay the same; rounded strips, unmarked state, a directory, rejoining, drains and a range; C, Fortran and Python; refusals; going back; a kill, a lost host and a cut at five moments. None depends on a pace. |
| `record.dealing` | Deals with a fault at a random moment. 600 seeds passed. |
| `Dealing.*` in `launch` | The policy |
| Seen to fail | With homes that follow the deal, with ties or room ignored, and with no way back for state that cannot be recut |
| Also passed | `resize.*`, `balance.*`, `record.resizing`, `launch`, `cli.*`, `documents.*`, `spares.SlowHosts`, `moves.UnaskedMoves`, clang-tidy and flake8. The three fault tests passed six times each. |

Left, the most important first:

1. **Decide whether it is to be the default.** It has not gained on real machines, and the policy has never moved there. Try it at full size, for at least six minutes. `deals_` in `balance/service.cc` is the switch.
2. CI, the sanitizers, clang's build and Sphinx have not run, nor most other suites. The new fault tests have not run 20 times under load, and nobody else has checked them. The ties of MPI and OpenSHMEM have no test, nor has a full disk or a second job.
3. A job with `--restarts` and more ranks than cores now has every host report to one, as under `--balance`. That also shows the rule for spares every host. The cost is unmeasured at full size.
4. A spare that replaces a host takes its enlarged share, whatever its memory and its `--max-guests`.
5. A program that first asks for hosts *after* a deal sees them as it would with guests. Ranks that share undeclared local files are not noticed.
