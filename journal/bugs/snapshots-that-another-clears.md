# One rank cleared the snapshots of the others, with status 0

**Found by** a model tester who had only the manual, and ran about 110 small programs in C, C++, Fortran and Python, calm and with a killed rank. Some also met a lost host, a drain, a resizing, tasks and a second job.

**How it showed.** Rank 0's set-up removes the output folder and makes it again, and another rank writes a snapshot at each step. After a kill 20 of 40 snapshots were left, and after a drain 16. So it was at 48d5a931.

**Cause.** A missing snapshot proves nothing, since steps may keep only the last few. So [the watch](../files-that-no-save-sees.md) asked whether the set-up had removed it, but asked only the writer's own.

**Fix.** Two rules.

- The round that ends a restore's comparison now also says whether any noted snapshot has gone. Only then do the members take two more, to swap the keys of those paths, and to say whose set-up has removed each. A file that another rank then writes again is not lost.
- No rank sees a wrapper script. So a note has the time of making of the youngest folder in its file's name. If the file has gone in a restart of the same job, and a folder is now younger, that was made anew.
  Both times are the file system's, so no clocks are compared. If the repeated steps make the folder anew once more, it was they before, and nobody is blamed.

| Weighed, and not built | Why not |
|---|---|
| Blame any missing snapshot, unless steps were seen to remove one | The first removal may come after the save, and users move snapshots away |
| Compare the folder's inode | ext4 gives the same one again |
| Compare the folder's time with the start of the process | One rank's wrapper may be done before another rank starts, and a server has its own clock |

**Tests.** `files.ClearedByAnother`. Its three cases of loss failed before, and three more hold the right programs.

**Cost.** A save asks about each folder in the names of up to 16 files. A restore of a program that keeps only its last snapshots takes two more rounds, of up to 128 bytes for each member. Neither was timed.

## The tester's other gaps

Each was wrong with status 0, and its test failed before. [Rows that steps add](rows-that-steps-add.md) have their own page.

| Program | Rule | Test |
|---|---|---|
| A wrapper removes the files, but keeps the folder | A *series* is the files whose names differ only in their digits. It is named at the end if two that were noted had gone at a restart of the same job, and none has gone while steps ran. So steps may keep the last few, and a mover may go on moving. | `files.ClearedByAnother` |
| A step loads a library, which appends | Each shared object's start-up code calls `__gmon_start__`, if any defines it, after relocation and before the constructors. `halyard_init` loads the children's library, which does, and the new object's imports are turned there. | `files.OtherCode`, `files.FromCxx` |
| A worker was forked before `halyard_init` | The library maps one shared page as it is loaded, and later writes there where its log is | The same |
| Halyard's path has a space, which `LD_PRELOAD` cannot hold | The folder is kept open, and named through `/proc` | The same |
| `stat` of a declared file gave an earlier run's length | In the writer's process, `stat` and its kin are watched too | `files.OneLoop` |

| For a library that a step loads | Why not |
|---|---|
| Wrap `dlopen` | It changes whose search path counts |
| Wrap `dlsym` | It needs assembly for each processor, and misses constructors |
| [Rewrite the C library's table of symbols](../trials/divert-exports.patch) | It was built, and passed. But it makes the C library's first pages writable in every process, beside threads that run in them, and gives the wrappers to `dlsym(RTLD_NEXT)` too. Nothing promises that a loader or a sanitizer puts up with that. |
| Define `__gmon_start__` in `libhalyard.so` | Python loads that locally, and to make it global would do the same to its C++ library |

Only new objects are searched, or a program that imports hundreds would search each hundreds of times. A program that is built with `-pg` has its own `__gmon_start__`, so its imports are turned at the next save, as before.
For the space, `LD_LIBRARY_PATH` would have changed which other libraries a child gets.

## A second job has no fix

These two make the same calls, and leave the second job the same folder. `test_the_user_may_take_them_away_between_jobs` holds the right one.

    halyard run -- ./solver; mv out/* /archive; halyard run -- ./solver
    halyard run -- ./solver; rm out/*;          halyard run -- ./solver

## Still open

Each is wrong with status 0, as at 48d5a931.

| Program | What stands in the way |
|---|---|
| A wrapper keeps the folder, and removes just one file of a series, or a series that the steps thin out too | A process that ends may remove its own scratch file |
| A worker was forked before Python imported the package. Or a program was started before `halyard_init`, or by a worker that is as old. | It has no watch |
| The program has clang's static address sanitizer | That defines `fopen` in the executable, so there is no import |

A right program is now named if somebody moves two or more snapshots away just once, between the last save and a restart.
