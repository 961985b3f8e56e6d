# What is left for version 0.3

All reviews and trial uses here were by models.

## What the trial uses taught

Two users had only the manual, for about ten minutes each. They found four wrong results with status 0, and a job that was locked out of its own directory.
Every one needed two features together: rounding with a resizing or with other hosts, cuts with two grids, a resizing with a directory, and a chosen step with damage. Their 80 random runs with faults found nothing.

Two changes for speed broke the compressed checkpoints of formats 3 and 4, each by itself, and only the whole of CI showed it. The codec's format is a stored one.

Later users tried the inversion and the watching of files, and [one checked the promises](half-way-check.md). Each found wrong results with status 0, and one of those came from another's fix.
A saving that was made by default, of an inner loop's first state, [broke a released program](bugs/inner-loop-starts-otherwise.md). It is now declared.

## Wrong results

The README lists them. Most are undeclared files that steps change in ways that the library does not see. The next are Fortran's [pointer components and copies on the stack](bugs/fortran-unseen-addresses.md#what-has-no-fix), and [allocatable components from gfortran 15 on](bugs/fortran-newer-compilers.md#what-has-no-fix), where a right program makes the same calls.
[The last check](last-check.md) found two more, both on a disk that was briefly full, and a reader found that `halyard checkpoint export` could write wrong values. Those are fixed. No outside user has tried the archive.

**The watch on undeclared files guesses, and errs both ways.** Some [totals and static children's files](bugs/totals-and-static-children.md) are wrong and not named. [Some right programs](bugs/watch-troubles-right-programs.md) that 0.2.0 ran now end with 65 after a restart, and the last rules added to those.
Its rules have not met a network file system's clock.

## Patches that have not been through CI

| Patch | What it does | Before it is applied |
|---|---|---|
| [same-blocks-other-shares](same-blocks-other-shares.md) | Gives slow hosts fewer ranks, and changes no bit | It gained nothing on 64 machines, so it should not be the default. |

## The step

- Today's data path has not been shown to make more steps than the one before it on real machines. Sealed raw strips cost 15 to 43% more than in release 0.2, and [27 ranks on eight cores make 0.68 of the floor](against-the-release.md#the-targets). Over TCP, small puts and steps under 1% loss are 5 to 9% slower than in that release. [Each fall is narrowed to a few commits](against-the-release.md#the-two-that-fell), and neither is explained in full. [The cipher](which-cipher.md) has not run on Arm.
- [A slow step under loss](packets-in-a-slow-step.md) still draws acknowledgements and probes. Batches for each host have not been tried with eight ranks on a host.
- [A cheaper checksum](cheaper-exact-strips.md) could serve on the wire alone.
- The loss at 0.1% has not been timed on quiet machines.

## Failures

- **A save costs 0.14 s on 128 machines, and 0.9 s with 64 MiB on each rank.** [88% useful needs 0.08 s, and 80% with 64 MiB needs 0.4 s](save-at-size.md#what-stands-in-the-way).
- [4,096 ranks have run on the released code](last-run-at-size.md), with the right final checksums, and that page says what stands in the way. Fifty lost hosts still wait 1.5 s for a timer, and two errors on starved machines took over 3 s. The machines were too crowded to show a gain in steps, saves or restarts.
- **From reading only:** after several well-timed cuts, [a near verdict from an observer that is itself cut off](hosts-lost-together.md#a-verdict-that-is-held-is-neither-near-nor-told) might let new ranks start while old ones can still write to files. No simulator has both the real detector and the real planner.
- [Large saves](large-saves.md#on-a-quiet-machine): a GiB is saved in 3.3 s, where the aim is 2. Saves to disks are not compressed, which would halve them.
- [Rebuilding](waves.md) 1 GiB takes 2.1 to 3.1 times TCP's time. A write to the directory holds up saves to memory. Pools do not rebuild early.
- The model of 10,000 hosts leaves out processor time and the table of endpoints.
- [A restart has eight rounds](fewer-rounds.md), whose gain could not be seen at size. The record's simulator has no real `WorldPart`.

## Other shapes

- [Balancing](when-to-balance.md) missed a slow host on crowded real machines, and its rule for machines that are often slow has run only on replays. The same blocks are not yet dealt unevenly by default.
- [Doubling](resizing.md) from 8 hosts to 16 gained 1.4 to 1.7 on one machine, and 1.1 on real ones of which the new were slower.

## Checkpoints

- The store simulator's `Life` seeds 203000063 and 310904022 each [keep a partial save](who-owns-a-file.md#what-is-left) that it cannot prove unfinished. That costs only room.

## Tests that are weaker, or cover less

- The harness sets `HALYARD_INPUTS=/dev/null`, so the fault suites never meet the mark of a finished job. The audit's clients ignore their own logs.
- Two ranks' lines may split at a save.
- `SecondPath.IsNotUsedUnderHeavyLoss` has 1% of loss where its forerunner had 0.1%, since light loss now does use the second path.
- `.ci/run --all` [ran once](quick-ci.md#the-run-before-030), at d476b2f0. `tests/measured-use.tsv` was made on a busy machine, and without the tests that only `--all` runs.
- `tests/resize/balanced_test.py` is run by hand, since it depends on a measured pace. So do `balance.DearEnds` and `GoingBack`, which are in CI and fail on an overloaded machine.
- [The manual](the-manual.md) has 27,000 words, against an aim of 24,000.

## Scripts of older bugs that now need a setting

Of 208, 182 are right as they are, five of Devito's among them. Three show as they did in 0.2.0, and their pages say why no fix exists. One needs mpi4py on MPICH 5, and was not run. The other 22 are right with a setting.
Two needed `HALYARD_SAME_WORK=on` in 0.2.0 too. Four that resume a job which ended with 0 need `HALYARD_INPUTS=/dev/null`. Sixteen whose program appends to a log, one of those among them, need `HALYARD_IGNORE_FILES=record`. [No better default was found](files-that-no-save-sees.md#judging). `flipped-bit-in-a-signal` looks for plain text, and so needs `HALYARD_ENCRYPT=off`.
