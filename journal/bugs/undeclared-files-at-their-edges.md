# Undeclared files pass, or fail, at the edges of the proof

**Open.** A model found these, by reading and then testing [the rebuilt watch](../files-by-proof.md) at 6b79bc46. Each showed in 4 of 4 runs, and its control passed.
Each script is [an expected failure](../../tests/open/README.md) until it is fixed. The last column says what 0.3.0 does.

## A wrong result with status 0

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`undeclared-total-read-by-fromfile`](../../tests/open/declared/undeclared-total-read-by-fromfile.py) | Each step opens an image with `r+b`, reads it with `numpy.fromfile`, and writes the sum over it: 16 for 12. So with `os.preadv`. | Reads are tracked by descriptor, and NumPy reads a `dup` of it. `preadv2` has no hook. The write then counts as a cover that nobody has read. | wrong too |
| [`undeclared-local-totals-of-one-name`](../../tests/open/declared/undeclared-local-totals-of-one-name.py) | Each rank has a total on its own disk, under one path. One disk has a lost step's sum: 13 for 12. | `key_of_case` pools files by path alone, so one rank's `kAsSaved` proves the other's file. `kUnlike` counts only for a file that was built bit by bit. | named it |
| [`undeclared-folder-renamed-at-the-end`](../../tests/open/declared/undeclared-folder-renamed-at-the-end.py) | The set-up clears a folder of snapshots, which gets its final name after the steps. The saved steps' snapshots are missing. | `on_folder_moved` logs a removal of each file, which proves it. Unlike a file's rename it logs no read. | named it |
| [`undeclared-snapshots-in-staged-folders`](../../tests/open/declared/undeclared-snapshots-in-staged-folders.py) | Each step fills a folder, and renames it into one that the set-up clears. So with `link` and `unlink`. | Nothing is logged at the new name, so no save notes those files. | wrong too |
| [`undeclared-rolling-dump-hides-a-loss`](../../tests/open/declared/undeclared-rolling-dump-hides-a-loss.py) | The set-up moves the old output folder aside, and steps keep only their latest dump. The saved snapshots are missing. | `steps_thin` is one flag for the job, and excuses every missing file. That was known of wrappers, but this rename is watched: it finds nothing in `noted_`, which is empty before the restore. | named it |
| [`undeclared-full-table-passes-a-loss`](../../tests/open/declared/undeclared-full-table-passes-a-loss.py) | The set-up writes 9,000 files, and clears the snapshots' folder. | `note_change` notes no snapshot beyond 8,192 files, and `lacks_files` is no doubt. That was known of wrappers, but this removal is watched, and passes as a proof. | named it |
| [`undeclared-temporary-becomes-the-result`](../../tests/open/declared/undeclared-temporary-becomes-the-result.py) | Steps write a report under a name from `mkstemp`, which is renamed at the end. It has only the last life's lines. So with a process's number, or `mkdtemp`. | `lasting_doubt` excuses the earlier life's private file, and the new life's is whole. Nothing notices that a private file which was open across a save gets a lasting name. A calm run does not warn. | wrong too |
| [`undeclared-static-child-of-execl`](../../tests/open/declared/undeclared-static-child-of-execl.py) | A static program that `fork` and `execl` start appends 16 lines for 12. With `execv` it is named. | `HALYARD_EXEC_CALLS` lacks `execl`, and also `execlp`, `execle`, `execvpe` and `fexecve`. So no start is logged. | wrong too |

## A safe program ends with 65

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`undeclared-scratch-database-fails`](../../tests/open/declared/undeclared-scratch-database-fails.py) | Each step makes a scratch database and removes it. A rank is killed before the first save. | `is_new` distrusts a file that is found empty if the life removes it, and no note says that it was missing. So SQLite's first read is unproven. | right |
| [`undeclared-database-that-is-only-read-fails`](../../tests/open/declared/undeclared-database-that-is-only-read-fails.py) | Steps only read a database that has a write-ahead log, with `mode=ro`. A calm run warns. | SQLite holds `-shm` open by a bare descriptor, which is `kUnflushed` unless the database is added or ignored. | right |
| [`undeclared-hard-link-fails`](../../tests/open/declared/undeclared-hard-link-fails.py) | Each step points to its snapshot with `ln -f`. The job names a file such as `CuHc5U3H`. | `link` has no hook. So the rename of `ln`'s temporary name reads and removes a file that nothing has made. | right |
| [`undeclared-staged-snapshots-fail`](../../tests/open/declared/undeclared-staged-snapshots-fail.py) | Each step fills a folder and renames it. All are read and removed at the end. | A folder's rename makes nothing whole at the new name, so the reads are unproven, and the removal is a change. | right |
| [`undeclared-snapshots-of-0-3-0-fail`](../../tests/open/declared/undeclared-snapshots-of-0-3-0-fail.py), by hand only | 0.3.0 has saved beside whole snapshots, which are read and removed at the end. So it is with an input that the job replaces at its end. The changelog lists neither. | `of_old_notes` has no dates and no inputs, so the reads are unproven. | right |

## Other broken promises

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`undeclared-mapping-draws-no-warning`](../../tests/open/declared/undeclared-mapping-draws-no-warning.py) | Steps set their places in a `numpy.memmap`. A restart gives 65, and a calm run no warning. | `FileWatch::on_event` marks every mapped file as private, and `risks` and `next_warning` pass over those. | no warning either |
| [`undeclared-rehearsal-hides-a-file`](../../tests/open/declared/undeclared-rehearsal-hides-a-file.py) | A rehearsal gets `SIGKILL` while a file that the program changes is put aside. The user's file is gone from its name, and nothing has said where it is. | `FilesPutAside` renames it to `.halyard-rehearsed-NAME`, and only its destructor puts it back. | moves no file |

## Seen once, with no script

- A step that takes the first free name with `O_EXCL` leaves the lost steps' files beside its own, with status 0. A failed opening to write is not logged.
- These right programs end with 65: one whose whole snapshots have holes, in Fortran; one that ends a child just after starting it, before the preloaded library has reported;
  and one that reads and then removes its snapshots, if there are over 8,192, or lost steps have changed their mode, or their folder was copied between two jobs.

## What held

Whole files and scratch from NumPy, h5py, SQLite, gfortran, gcc, `gzip` and `sort` ended with 0 after a kill. Of 25 jobs that resumed a checkpoint of 0.3.0 beside undeclared files, none was wrong with status 0.
A total that ranks add to in turn was named, even when one came late to a save.
