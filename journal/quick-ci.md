# Making CI quick

## The problem

`.ci/run` took 43 minutes on 32 cores. Of the 860 tests, 602 reserved four cores, so about eight ran at once, and six ran alone.
The stages ran one after another, and the first to fail hid the rest.

Each test of commit d20d084 was run under `perf stat`, on 24 cores of a 32-core AMD EPYC virtual machine:

| Build | Tests | Their wall time | Their CPU time | Cores used by a test | CPU time to build |
|---|---|---|---|---|---|
| Plain | 860 | 7,160 s | 2,500 s | 0.35 | 1,550 s |
| ASan and UBSan | 671 | 7,650 s | 3,370 s | 0.44 | 3,320 s |
| TSan | 671 | 8,910 s | 5,220 s | 0.59 | 1,580 s |

Compilers ran on the same cores for part of the time, so these figures are high.

## What each change gains

There was no idle machine on which to time each change. So these times are **calculated**, by replaying the measured times
through a greedy scheduler like CTest's, for the tests of all three builds on 32 cores. The calculation is pessimistic: it gives the old tests
alone 49 minutes, where the whole of the old CI took 43.

| Change | By itself | With those above it |
|---|---|---|
| None | 2,918 s | |
| Reserve by measured use | 1,334 s | 1,334 s |
| Start the longest first | 2,876 s | 1,026 s |
| One run for all three builds | 2,889 s | 774 s |
| Keep cores for the timed tests | | 795 s |

The order and the single run gain nothing while the reservations are too large, since the tail is then a small part of the run.
Pinning buys safety, and costs 3%.

Overlapping the builds was not timed against the old order. With clang-tidy, the clang build and the manual they take about 8,600 CPU-seconds,
so 270 s is their floor on 32 cores. The tests' floor is 350 s, and they reserve 2.2 times that. The difference is the slack.

These runs were real, all on 24 cores that other work shared. No test failed in any of them.

| Run | Time |
|---|---|
| The plain tests, with guessed reservations and none pinned, beside the ASan build | 289 s |
| The tests of both sanitized builds, with reservations guessed from the plain ones | 857 s |
| The plain tests, with measured reservations, and the timed ones pinned | 280 s |
| clang-tidy, the clang build and the manual, side by side | 177 s, 66 s and 75 s |

On two cores the calculation gives 3.5 hours for the three builds' tests, and 6.3 hours before.

## The choices

- **A test reserves 1.5 times what it used, and at least a quarter of a core.** The mean hides bursts, and a process that is starved
  for long is taken for dead. The sanitized run above kept the pool over 90% busy when it was sampled, and passed, so two thirds leaves room.
- **A timed test gets at least two cores, and so does one that was never measured.** Every test must pass on a machine of that size.
- **No test gets more than four.** That is what nearly all had, and waiting ranks spin on whatever they are given.
- **No compiler runs beside the tests.** The builds fill the cores by themselves, so little is left to gain, and their writes would
  compete with the tests' `fsync`.
- **`scripts/run-tests` writes the tests out again for CTest.** `PROCESSORS` counts only whole cores, and `PROCESSOR_AFFINITY` does not keep
  the other tests off a pinned test's cores. `TEST_LAUNCHER` needs CMake 3.29. None of these would put three builds into one run.
- **Ordinary tests are not pinned one by one.** A job on one core has fewer races to find.
- **`perf` measures, and not `wait4`,** which misses the processes that a test orphans.
- **flake8 is the linter,** since Debian 12 has it, and has no Ruff.

## Wrong guesses

- That only the tests which assert a deadline need their own cores. In the crowded pool, under TSan, `seismic.Faults` took 481 s and
  `allocation.directory` 363 s, of the 600 s that they are allowed. Pinned to two cores they took 217 s and 138 s, so they count as timed.
- That a sanitized test uses about 1.2 times the CPU of a plain one. Under TSan it is 2.1 times in all, though 189 tests are left out, and the simulators
  started last and ran longest. So each build has its own measurements.

## What each test gets

| Kind of test | How it is marked | What it gets |
|---|---|---|
| Ordinary | Not at all | It runs anywhere in the pool, and reserves 1.5 times the cores that it was measured to use: from a quarter of a core to four. |
| Timed: it holds real processes to a deadline | Its name matches a line of `tests/timed.txt` | Two to four cores that no other test uses |
| Timed and heavy | CTest's `RUN_SERIAL` | Four such cores |
| New | It is missing from `tests/measured-use.tsv` | Two cores: its own if it is timed, and otherwise of the pool |

With fewer than eight cores, all are in the pool, and a timed test reserves its cores there. So on two cores it runs alone.
`ctest --test-dir build` works too. It reserves each test's `PROCESSORS`, which `make test` ignores, and pins nothing.

`.ci/run` has two steps, so that no compiler runs beside a test.

1. Side by side: the format check, flake8, clang-tidy, the manual, and four builds (plain, clang, ASan with UBSan, and TSan).
2. One `make test`, with the tests of the plain and the sanitized builds together. The latter are named `build-asan/TEST` and
   `build-tsan/TEST`, and leave out the tests with the label `unsanitized`. TSan also leaves out those with the label `one_thread`.

A failed stage stops only what needs its result, and the last line names every one that failed. The first step's logs are in `build/ci`.

## Hunting rare failures

One test of 2,150 failed once, with its output lost above the others'. So `scripts/run-tests` now ends with the telling lines of each failure.
The many-process tests were then run in random order on six cores, at up to twice the usual density and at times beside a compiler. About 3,000 runs of the three builds found these causes:

| Test | Failed | Cause |
|---|---|---|
| `rehearsal.CorrectPrograms` | 3 of 24 | A line with whole seconds was blamed on a restart; see [rehearsal.md](rehearsal.md) |
| `debugging.CoreDumps` | 2 | A job that was done, and waited for an earlier incarnation's core dump, announced a failure with no text |
| `inspect.ManyHosts` | 2 | The test demanded incarnation 1, though a slow replacement lets a guest incarnation come first |
| `store.Cuts` | 3, under TSan | The test waited for the line of one save, and a restart for returning hosts fell between that save and its line |
| `spares.SlowHostsBehindARelay` | 1 | Probably a neighbour's load, which ended just after the pace before the cut was measured. A loaded job makes 100 steps a second, and an idle one behind its slowed relays 148. The test has cores of its own in `make test`. |

The guesses for the first were a spurious restart, a data race, or a race between an exit and a restart. All were wrong.

## A short run, and `--all`

By 48d5a931 the whole took 28 minutes. By the measurements of that time, the tests reserved 24,600 core-seconds: 6,800 plain, 4,200 sanitized ones of under 20 s with no deadline, and 13,500 the other sanitized ones.
`.ci/run` now leaves those last, and the open bugs that show only sometimes, to `--all`. A limit of 10 s would save 1,900 more, and one of 30 s cost 1,100 more. A sanitized test that has not been measured runs, since it is new.
Those figures are calculated. The short run is weaker where threads meet real faults, so `--all` must pass before a release.

## The run before 0.3.0

At d476b2f0, `.ci/run --all` took 36 minutes on 28 cores. Of 2,930 tests, seven were skipped, and one failed: `store_simulation` met its limit of 1,200 s under ASan, with no case failed.
The simulator had grown from 29 s to 156 s in the plain build, and its sanitized time had not been measured again, since the short run leaves it out. Its cases are now dealt among ten tests, with the same seeds.

On a fresh clone of 95401d4a, `make demo` and `make test` passed. The tests took 11 minutes after their build, on 25 cores, so **the aim of five minutes on 32 is missed.** They reserve cores for real deadlines, and wait out real timeouts.
