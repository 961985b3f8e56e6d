# Undeclared files: a patch that waits for CI

[The patch](trials/files-that-steps-update.patch) is meant for the product, and is **not applied**. It came too late for CI. It answers the open lists of [the cleared snapshots](bugs/snapshots-that-another-clears.md#still-open)
and of [the troubled programs](bugs/watch-troubles-right-programs.md#still-open). It has its tests, its changes to the README and the manual, and the bugs' pages with the options that lost.

    git am journal/trials/files-that-steps-update.patch

Then remove the patch, this page and its line in the index.

## Done

| Program | Now | With the patch | Test |
|---|---|---|---|
| Steps add an HDF5 or SQLite row, or a zip or tar member | Wrong, with 0 | Named. Steps that set their own row still end with 0. | `files.RowsAdded`, `files.RowsSet` |
| A library that a step loads appends, or a worker from before `halyard_init`, or a child when Halyard's path has a space | Wrong, with 0 | Named | `files.OtherCode` |
| A wrapper removes snapshots, and keeps the folder | Wrong, with 0 | Named | `files.ClearedByAnother` |
| The writer calls `stat` on a declared file | An earlier run's length | Right | `files.OneLoop` |
| `numpy.memmap` or SQLite keeps a right file open | 65 | 0 | `files.KeptOpen` |
| A log is written anew up to the restored step, or each step writes an open file over and cuts it | 65 | 0 | The same |
| A 32-bit child | The loader's error | None | `files.OtherCode` |

Two have no fix, since a right and a wrong program make the same calls: clearing snapshots between two jobs, and a bare descriptor. The bugs' pages in the patch show both.

## Tested

All with GCC 12, glibc 2.36 and x86-64.

- Each row's test failed with the library as it is. Four wrong twins were added later, and were not run against that.
- On the final code: the six tests above, `files.InDoubt`, `files.OpenedBySteps`, `files.FromCxx`, `files.FromFortran` and `documents.Pages`.
- Before the last change, which concerns saves by hand: the rest of `files.*`, clang-tidy, and a restarted C program with each of GCC's address and thread sanitizers, on a library that had none.
- Before two more small changes: 103 tests of `fortran`, `python`, `streams`, `allocation`, `api`, `valgrind`, `debugging` and `packaging`. None failed, but time ran out with 26 to go, `rehearsal.*` among them.

## Not tested

The rest of the suite, a library with sanitizers or from clang, link-time optimisation, mypy, Sphinx, Arm, an older glibc, netCDF, several hosts, tasks, resizing and a full disk. The new tests have run about five times each, not twenty,
and are not in `tests/measured-use.tsv`. No cost was timed. Nobody else has read the patch or tried it.

## Look at these first

- **It writes to the C library's table of symbols in memory,** so that code which is loaded later is bound to the wrappers. That happens in every process that loads Halyard, which is now linked with `-z now`. If a sanitizer or another platform objects, take out the one call of `divert_exports`. Only the loaded library's case then fails.
- `stat` and `exec` are now watched too. Once a file is declared, each `stat` walks the declared files under a lock that it only tries.
- A mapped file, and a database between transactions, were always named and are now judged. A mistake there turns 65 into a wrong 0. Our first version did so for saves by hand.
- `output_files.cc` has grown to about 550 lines.

## Left

- **Wrong, with 0:** an HDF5 row of zeros, or one far from the file's end. Rows in a file that is closed again, if the program saves by hand, or if a child writes it and no save has noted it. One snapshot that a wrapper removes. A worker from before Python's import. Another process's `stat`.
- **Right, with 65, as now:** HDF5 steps that replace a dataset or a text. A new test expected 0 for the first, and that case was taken out. SQLite that is kept open with a write-ahead log, or whose repeated steps change no byte. An open progress file that is not cut after each write.
- **Right, and newly 65:** a kill between two updates of a database or an HDF5 file, in the first step that has any after the save. Snapshots that somebody moves away just once, between the last save and a restart.
