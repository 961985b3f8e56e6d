# The first fixes since 0.3.0: what is left, and who checked

Leases, slow links, the spread of shards, declared files, the watch and the choice of a checkpoint were each rebuilt on a rule, side by side. Every tester and every checker below was a model that had not written the change.

## What we learnt

- **A rule mends the scripts that we have, and a new tester finds its edges at once.** Half an hour gave 22 finds in the declared files, 15 in the watch, 8 in the checkpoints, 5 in the leases and 2 in the links and shards. Some were regressions.
  [`tests/open/bugs.txt`](../tests/open/bugs.txt) has each one's state, and its page the cause.
- **Run every suite before a change to `halyard_finalize`.** [One new collective call](bugs/finalize-spins-after-a-mismatch.md) hung over a hundred tests that nobody had thought near to files.
- **The code for files grew,** from 5,804 lines to about 8,200, where we had expected it to shrink. The guesses went, but a proof needs more of a log, and closed files need their own bookkeeping.

## Where to go on

1. The wrong results that 0.3.0 did not have, or had named: in [undeclared files](bugs/undeclared-files-at-their-edges.md) and in [declared ones](bugs/declared-files-at-their-edges.md).
2. A rank counts as watched until bad news comes. [One cure](bugs/exec-behind-a-cut-is-never-stopped.md) should close the three overlaps that are left.
3. [A job that has shrunk](bugs/shrunk-job-loses-its-checkpoint-with-a-rack.md) orders its ring by the new indices.
4. [What counts as done](bugs/what-counts-as-done.md), [other shapes](bugs/other-shapes-and-machines.md), [the languages](bugs/inversions-fortran-and-examples.md) and the upgrades have had no attempt.
5. For speed: a restart [copies a declared file](side-files.md), a watched write takes 3.4 µs for 1.0, a step of `shots.steps` [6 µs for 0.5](bugs/loops-and-sums-of-shots.md), and [former inputs](former-inputs.md) grow with the square of the shots.

The random tests ran fewer seeds than we had planned: 3,000 programs with declared files, 1,500 each with whole and other undeclared files, and 500 histories. Most new tests of files ran one to six times, and not twenty.
Devito's tests were not run on this code, and three older scripts that change an undeclared file in place now end with 65, and have not been ported.

## Tests that changed

All were checked by reading, but for the mutant of `Places`.

| Test | Change | Verdict |
|---|---|---|
| The declared files' cases in `files` | A calm run's bytes and status 0, where some had accepted 65 | As strict or stricter |
| The undeclared files' cases in `files`, and `fortran.Output` | A file that is changed in place must now give 65, and 0 once it is declared. One test went with the search of folders that it guarded. | Rightly ported. Two had lost an early kill, which is back. |
| `files.ClearedByAnother`, snapshots that another process takes away | One removal and one kill, for many and two | **Weaker** |
| `Stall.OfAFirstContact…OnlyStarved` | A library is starved for 1.5 s, and not 4 | **Weaker,** on purpose. Such a rank is now evicted after 2 s, so that its peer has its answer in 3. |
| `launch.Overlap` | 6.0 s for 6.1, counted from before the crash | Slightly looser, and justified |
| `faults.second_faults` | The second cut comes 0.4 s sooner, since the recovery is shorter | As strict, but 3.0 to 3.3 s is no longer tried |
| `HostDuties`, `TimesOfARun`, `record_sim`, `spares.Healing` and its kin | They follow the one rule for old ranks | As strict |
| `known_bug.first_contact_across_a_cut_of_replies` | It demands a failure, and shows only sometimes | The 3 s is held only by that, so the bug stays open |
| `SharedSegment`'s two tests of sleeps | Exact limits, where they had demanded none | As strict |
| `checkpoint`'s intervals, `archive`'s `FullDisks` | A job's end writes its last skipped save; the disk is kept full | As strict |
| The model of `Places` | A choice does not leave work that began after it | The model was out of date. Seed 354 had lost its case, and 3908 has it. |
| `store.Memory`, `store.UnchangedState`, `runner.Stages` | The rank kills itself; `--all` is passed on | As strict |
| `inspect.ManyHosts`, and the strangers of `launch` | They greet with version 6 | **Nobody** |
