# A review of the weakened tests

A model that had written none of these tests read each, and for those that were [ported](removed-tests.md), its form at d20d084 too. The verdicts are model-labelled.

## Tests of cuts that ran only with relays off

`tests/faults/run.py --relays` leaves relays on, and 17 tests now run both ways. The second is named `faults.NAME.relayed`, and runs in the plain build alone. Together they take about 100 s, on two cores each.

| Tests | With relays on |
|---|---|
| First contacts, set-ups, saves and recoveries across a cut, the slow route, groups that stay cut, a host's own firewall, `apart` | Nobody may fail. All passed at once. |
| `groups_apart` | The same demands |
| Cuts of large packets | Either the strips go on, or every rank is answered within the limit that holds without relays. Both lost a rank at first, which the manual had denied. A relay now goes round such a cut. |

These still run only without relays.

| Tests | Why |
|---|---|
| The three cuts behind a full link | With relays they meet [an open bug](bugs/no-relay-behind-a-full-link.md). Some pairs are relayed for a while, so the test cannot tell when their 3 s begin. **No test holds that case to the 3 s.** |
| `faults.group_cut_heals`, `faults.unheard_verdict`, two of `spares.YieldingToSpare`, one of `moves.UnaskedMoves` | Their subject is what follows an eviction for a cut. With a relay there is none, and they would repeat `faults.group_stays_cut.relayed`. |
| `faults.cuts`, `faults.cut_in_stages` | Their faults meet the default in `faults.relay_saves_no_lone_host`, `.relay_round_cuts`, `.relay_cut_in_stages` and `audit.Detours`. |
| The audit's campaigns with partial cuts | Their judges need the cut to be a fault. `audit.Trials` now judges the safety of its cuts in stages with relays on too. |

## The others

| Test | Verdict | Why |
|---|---|---|
| `faults.stranger` | Tightened | The judge cannot tell a guest that crashed before joining from one that was sent home. Every job of `halyard check` in these tests now fails if a launcher reports a crash. |
| `faults.own_faults` | As strict | The excuse needs a recorded kill of the same rank, in the incarnation just before, within 3 s. Its unit test shows that each of those is demanded. |
| `launch.Restarting` | Tightened | With 100 restarts, nothing counted them. A new case has one kill, one failed start and just two restarts. |
| `launch.StartUp` | As strict | The wait for a spare is the documented one. The job must still name the lost host, which a bare timeout would not. |
| `collective.Outsider`, `faults.groups_apart` | As strict, for today's promise | The calls' outcomes are the same, and the judge must make nine checks where it made five. What went is the recovery of a single group, which no longer exists. |
| `seismic.Outputs` | As strict, for today's promise | A restart ends the writer too, and a pipe cannot be rewound, so a failure is the only right outcome. It is demanded, with its message, and with no more bytes than one copy has. |
| `faults.finalize_across_a_cut`, and the wait that lets a rank stay a guest | **Weaker** | Both give way to [an open bug](bugs/restart-across-a-cut.md), which had no expected failure. Now it has `known_bug.no_relay_for_a_restart`. The wait excuses only a rank that two cuts have evicted. |
| `spares.Draining` | As strict | Before it waits for the drained launcher, it demands that none of its ranks runs. The launcher must then exit with 0, which is new. |
| `tasks.campaign` | As strict | The mark must come during a pause of its own machine or within 1 s of it, from a process that never joined. |
| The thread sanitizer | **Weaker,** and accepted | A leaked thread needs a lost owner, which the address sanitizer finds. A test shows that a race on a ring is still seen. Races between a program's own threads and a grid's copy, a hash or a long put are missed. Those would be the program's, and the bytes are still compared in every build. |
| The audit's judges | **Weaker** on time, as strict on data | Each [allowance](audit-record.md#what-the-judges-allow) for data is a documented outcome, and an earlier checkpoint needs its warning. But a late answer in a drain or a storm, or one under 6 s in a wait on living ranks, would pass the short trials. |

## Expected failures

`halyard_known_bug` now takes one command and two endings for it, `TRIGGER` and `CONTROL`. The control runs first, and must pass. A filter that matches no test counts as no pass.
Naming another test as the control was considered. That would cost no time, but nothing would tie the two together when one is run alone.

## The changes from 2acd4bdf to ac67757c

A model that wrote none of them read these, and ran nothing. The last two rows are another's reading.

| Test | Verdict | Why |
|---|---|---|
| The judge of `Places` | Follows a changed rule, and is stricter on branches that were left | It at first allowed a refusal beside a whole ancestor, which a5289890 ended. Any error still counts as a refusal. |
| `fortran.Output`, `files.FromFortran`, the store simulator's reply for other ranks | Stricter | The asynchronous unit is back, and cases were added. |
| The balance simulator's two bounds | Stricter | 0.92 is 0.94, and 0.93 is 1.0. The aim of the first was 0.95. |
| `balance.DearEnds`, `balance.GoingBack` | The same assertions, with cores of their own | They measure a real pace. |
| `checkpoint.CompressedSnapshots` | As strict | One level was minus the other, which the new coder predicts, so it is now noise of its own. It no longer covers `add_grid`. |
| `files.OneLoop` | As strict | Only the writer reads the file back. The other rank's read raced with the close. |
| An inner loop that makes no snapshot, in `shots_test.py` | Follows a changed rule | The loop is now marked as repeatable, and a new test has the unmarked one. |
| `fortran.sent_types`, the tests of `_Fork` | Weaker on other toolchains only | gfortran 16 cannot link the first, and glibc 2.28 lacks the second. |
| `fortran.forms`, `fortran.kept_types` | Weaker from gfortran 15 on | Refusals that now stop the program are left to `fortran.allocatables`, which has two forms of them. |
| `fortran.fields`, `launch.ServingPmix` | As strict | The test's own procedures take no polymorphic dummy, and the wrapper drops one more variable. |

## The changes for 0.3.0, from 9837de8f on

A model that wrote none of them read every test that lost or changed a line, and three earlier changes. It built nothing, and ran only the program of the last section.

| Test | Verdict | Why |
|---|---|---|
| `stalls`' fixture | As strict | The unlucky port and the waiting room act only in the new test. The flaky test is unchanged, and the detector was fixed. |
| `assert_no_step_repeated`, in `resize` | As strict | The same comparison, of one reading in place of two. |
| Two cases of `python.ShortShots` | As strict, for today's rule | The assertions are the same. A comprehension now gets no object, which `python.WrappedSteps` tests. |
| `known_bug.mixed_programs`, now `launch.RunTwice` | **Weaker** in its aim, stricter as a check | It asked that the two runs never join, and was expected to fail. They still join. It now demands status 1, the message and no restart. The control must now exit with 0 too. |
| `known_bug.fortran.TwoWayReaderOfAPipe`, now in `fortran.Output` | Stricter | It must pass, and the program's input is checked as well. |
| The store simulator's delivery | As strict | For some commits a second body was ignored. Exactly one is demanded again. |
| Its hosts' loads, in jobs of 128 or more | As strict | The set-up reports what the service does. No assertion changed. |
| `Bundles`, `Unclaimed`, `ThreadedJob`, `run` in `resume_test.py` | As strict | They follow a type or a default. |
| `Places` | Stricter | A refusal needs its status and its words. |
| The audit's `tally.py` | As strict | It judged nothing. It now prints its counts, and leaves the manual alone. |
| `halo.damaged` (92ed60d8) | As strict | The test is unchanged. Each edge still has one draw in a step, at the same rate, and the draws now come in a fixed order. |
| `fortran.allocatables` (4f776009) | As strict | The array is freed after the last assertion, so the leak checker can still see the library's leaks. |
| The long or timed sanitized tests (0e1df887) | **Weaker** | Their plain builds still run, but `.ci/run` no longer looks for races and bad accesses in them, or runs the open bugs that show only sometimes. A new measurement can move a test out with no review. [`--all` must pass before a release](quick-ci.md), and had not run at this reading. [It has since](quick-ci.md#the-run-before-030). |

### Three older weakenings

| Test | Verdict | Why |
|---|---|---|
| `pmi.RejectedCalls` | As strict | Its case with ICMP is back since 2e3bc05f, word for word. |
| Three units of `fortran.Output` | As strict | All four files must again have 1,000 letters beside the thread, with no declaration. With a static runtime, which is a new case, three need only be named. |
| Two cases of `streams.Standard` | **Weaker,** and accepted | Before 572eba8d, what went straight to `cout`'s buffer beside an idle or spinning thread had to come out unaided. Now it must if the program declares its flush, and otherwise a resumption must exit with 65 and name the output. The same has since become true of `ofstream` and three cases with a parked thread. No loss passes in silence, but less is saved, since [the old flush raced](bugs/flushes-beside-threads.md). |
| `store_simulation`, in ten parts (3a854947) | As strict, but for time | By another model's reading, each case runs once, with the same seeds and label. The 1,200 s now apply to each part, so a slowdown shows later. |

### A new test that accepts too much

In `files.FromCxx`, three threads append to one file, and either of two warnings passes. The vaguer came in 261 runs of 640, on a busy machine. So the saves often have no note of that file.
The likely cause is that a write dates a file before it lengthens it. A thread that opens the file in between sees a later time and the same length, which `StepFiles::on_opening` takes for another rank's rewriting.
By the same reading, `StepFiles::judge` took the first repeated append for a write in place, and **did not name the file at all.** All 640 runs named it, but a step that dates the file by hand showed the hole every time.
Such an opening is now passed over, and the next one or the next save judges the file. `files.OpenedBySteps` has that case. The note can still be lost, which makes the warning vaguer.
**The hole stays for Fortran,** whose `position='append'` sets no flag: with the file dated by hand between two openings, three lines came twice, with status 0. By reading, a save inside another's append also still judges too early.
