# Do 0.2.0's programs still run, and its checkpoints still open?

[Old Fortran programs crashed](bugs/fortran-soname.md#again-before-030) on the new library, and that was found by chance. So a model that had written none of the code looked for more, on one machine, with gfortran 12.
It found no crash of an installed library, and no wrong result with status 0. It found four gaps in the changelog, and one false alarm.

It began on 2c0d9781. The manual's programs, the plain upgrades and part of the rest were run again on 0bda3c4b.

## What was tried

| Check | Result |
|---|---|
| Headers and exported names | Structures have grown only at their ends, behind `size`. No constant has changed. One private function has gone. |
| `abidiff`, and gdb's `ptype` of the Fortran library's 405 functions | The usual build's debug information has no parameters, so this took a `Debug` build of the module. Only functions that the library alone calls have changed. |
| Options, settings, metrics' names and Python's signatures | None has gone. No setting's default has changed. |
| 0.2.0's manual in C and Fortran, and its two examples, built then and run now | All 14 runs print what the pages say, with their kills and rehearsals. |
| The same built again, and the Python programs | So do all 21. |
| 26 interrupted jobs of 0.2.0, upgraded by the changelog's words | Each resumes at its step, and gives a calm run's result. They have 1, 3 or 6 disks, a shared directory or both, inner loops, done tasks, C, Fortran, Python and both examples. |
| 11 of those after `checkpoint remove --yes`, or with a new `--input` | The same. With no upgrade, or one disk left out, the job refuses and names the command. |
| **0.2.0's own tests,** built with its headers, on the new library and launcher | 191 of 218 pass. Of the rest, one counts a rehearsal's runs, and one needs a program that was not built. The others meet a row of the changelog, most often that of a finished job. Seven were run again with their row's setting, and passed. |
| `shots.steps` in 19 forms, calm, with a kill and in a second job | All have the same bits. The 12 that wrap it warn. |
| 40 Python programs with HDF5, SQLite, `numpy.memmap`, logs and small files, likewise | No wrong file with status 0. Three spoilt files are named. So are five right ones: four as below, and a database with a transaction open at the save. |
| 11 of those on a disk that fills, at four times | Right, or the job fails. But h5py drops chunks that it cannot write and goes on, as it does without Halyard. |
| Four scripts that run a program twice, with five kills | As in 0.2.0, but for [the known cost](bugs/next-program-joins-the-earlier-job.md). |

The old tests told most for the least work. Put a `CMakeLists.txt` over the old tree that takes the old installation with `find_package`, build the tests, and install the new version over the old.

**Not tried:** Devito, the real tqdm (a generator stood in for it), the packages, several machines, and the old tests of the launcher, stores and fault campaigns.

## What the changelog lacked

- **A Fortran module that a user has built** for another compiler calls the private function that has gone, and ends with 127 at its first save. Building the module again is enough. To keep it running we would have had to freeze the private calls, and the flusher's arguments have changed too.
- **A program keeps the old library if the new one is in another folder,** as with a modulefile or Spack, since `pkg-config` gives it a run path. The new launcher refuses it in clear words.
- **A right program that writes by `pwrite`** ends with 65 after a restart, since it might have a buffer of its own. `halyard_file_add` with no flush cures that.
- **"Give every job `--input`, if only `/dev/null`"** was bad advice for a program that reads files. With `/dev/null`, a finished job resumed on edited data, with no note.

## A countdown looks like a total

A step reads a small file and writes back the steps that are left, a residual or a monotonic clock. The first repeated step makes each number larger, which is [the mark of a total](bugs/totals-and-static-children.md). The file is right, and the job ends with 65.

The second repeated step would tell a countdown apart, since it makes the numbers smaller. That was not built: it would also clear a total whose terms differ in sign, and so trade a false alarm for a wrong result. The save could note the numbers instead, at the cost of a stored field.
