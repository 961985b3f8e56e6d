# Undeclared files passed, or failed, at the edges of the proof

A model found these, by reading and then testing [the rebuilt watch](../files-by-proof.md) at 6b79bc46. Each showed in 4 of 4 runs, and its control passed. All but [one](#still-open) are fixed, and the model has found others.
Each name is that of [a script](../../tests/open/README.md), after `undeclared-`, and a star marks one that 0.3.0 got right. `tests/files/edges_test.py` has other triggers of the same rules.

## A wrong result with status 0

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `total-read-by-fromfile` | Each step opens an image with `r+b`, reads it with `numpy.fromfile`, and writes the sum over it: 16 for 12. | Reads were tracked by descriptor, and NumPy reads a `dup` of it. | A descriptor counts as read once it is copied, wrapped in a stream or handed to a program. `preadv2`, `sendfile`, `splice` and `copy_file_range` have hooks. |
| `local-totals-of-one-name`* | Each rank has a total on its own disk, under one path: 13 for 12. | Files were pooled by path alone, so one rank's proof served another's file. | Deeds are pooled by the folder's inode and, on a local disk, its device and boot. Namesakes elsewhere may still put a file in doubt, so a mistake there only refuses. |
| `folder-renamed-at-the-end`* | The set-up clears a folder of snapshots, which gets its final name after the steps. | A folder's rename logged a removal of each noted file, which proved it. | The hook walks the folder, and logs a rename of each file. A noted one that it lacks counts as read. |
| `snapshots-in-staged-folders` | Each step fills a folder, and renames it into one that the set-up clears. So with `link`. | Nothing was logged at the new name. | The same, and a link is a rename that keeps its source. |
| `rolling-dump-hides-a-loss`* | The set-up moves the old output aside, and steps keep only their latest dump. | That steps remove files was one flag, which excused every missing file. | The same walk. And the excuse holds only for names that differ in their digits from one that steps have removed. |
| `full-table-passes-a-loss`* | The set-up writes 9,000 files, and clears the snapshots' folder. | No snapshot was noted beyond 8,192 files, and that was no doubt. | The set-up's files take no room from the steps'. Beyond the limit the 1st, 2nd, 4th and so on of each form are noted, and what is emptied before the restore is in doubt until it is made again. |
| `temporary-becomes-the-result` | Steps write a report under a name from `mkstemp`, which is renamed at the end. | A private file was excused for good. | If the save had a private file that its steps had written, one from an earlier step that gets a lasting name is in doubt. |
| `static-child-of-execl` | A static program that `execl` starts appends 16 lines for 12. | Only three of the nine `exec` calls had hooks. | All have. |

The model of [the proof](../files-by-proof.md#the-model) then got folders, links and two hosts, and refuted three more guesses:

| Guess | Counter-example | Fix |
|---|---|---|
| On another host, a read follows a replacement if it has found another version | It read the stale file, which was then changed and only then replaced. Or it found none. | Its date must be no earlier than the one that the replacement gave the file. |
| A name is a file | The set-up empties `now`, of which a saved snapshot is a hard link. | A write to a file with other names is a doubt, unless the same step goes on to link it, as with `ln -f u-5 latest`. To follow each name by its inode took thrice the code, and still left counter-examples with two ranks. |
| A failed call changes nothing | A step takes the first free name with `O_EXCL`, and finds the lost step's. | The file that is in the way counts as changed. |

## A safe program ended with 65

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `database-that-is-only-read-fails`* | Steps only read a database that has a write-ahead log. | SQLite holds `-shm` open by a bare descriptor. | A database holds nothing back while its log is empty and the writer's byte of `-shm` is not locked. |
| `hard-link-fails`* | Each step points to its snapshot with `ln -f`. | `link` had no hook, so `ln` renamed a file that nothing had made. | It has one. |
| `staged-snapshots-fail`* | Each step fills a folder and renames it. All are read and removed at the end. | Nothing was made whole at the new name. | The walk. |
| `snapshots-of-0-3-0-fail`* | A job of 0.3.0 is resumed, and reads and removes its snapshots. So it was with over 8,192, or a copied folder. | The reads had no proof, and the removal was a change. | If the job only ever removes a file, and a read has found it, then no lost step has touched it. |

## Other broken promises

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `mapping-draws-no-warning` | Steps set their places in a `numpy.memmap`, and a calm run did not warn. | Every mapped file was private. | Only one that a step maps and removes is forgotten, as Open MPI's are. |
| `rehearsal-hides-a-file`* | A rehearsal gets `SIGKILL` while a file of the user's is put aside. | Only a destructor put it back. | Another process does, in a session of its own, once the rehearsal's socket closes. After a power cut the next rehearsal does. |

## Found later

Model testers of 04cf411e found these. The names have no prefix.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `npy-calls-are-not-watched` | An image that steps stack by `halyard_grid_read_npy` and `halyard_grid_write_npy` is 15 for 12, with status 0. | The library's own calls have no hooks. | Those two log what they do. |
| `mpi-iread-total-is-counted-twice` | So is a total that `MPI_File_iread_at` reads. | It uses `aio_read`. | That has a hook, but not in children: before glibc 2.34 it lies in `librt`, which a preloaded library may never find. |
| `left-branch-resumes-on-the-other-branchs-snapshots` | After a trial with `--resume-step`, the branch that was left reads the trial's snapshots, with status 0. | A file that this life never changes was taken to be unchanged by lost steps, but those were another job's. | In a new job, a saved file with another length or date counts as changed, unless the job's whole folder is another, as after a copy: `files.BetweenJobs`. The script is a shorter form of the tester's. |
| `mpich-whole-snapshots-end-with-65`* | Snapshots by `MPI_File_write` through a view, or by `MPI_File_write_ordered`, end a right job with 65. | ROMIO reads the gaps and writes them back, and keeps its shared pointer in a file. | `MPI_File_open` has a hook, and a file that is opened only to write has no reads. A lock around the read would not do as a sign: a total has one too. The pointer's file is MPI's own. |

**These fixes caused `earlier-builds-file-history-is-misread`,** which a model tester of 7f6724a6 found. They changed the layout of a save's history and gave it no tag, so one of 04cf411e was read as empty, and a loss passed with status 0.
The new layout now has a tag, the first is still read, and a history that is cut short is a doubt (`SavedHistory` in `files_model`). The script is a shorter form of the tester's.

**K29:** a rehearsal saw only the working directory. Each rank of its first run now lists the files that the watch saw it change, and those are compared wherever they lie (`rehearsal.OtherFindings`).
It still tries only task 0 and 16 loops, as it says: each more costs a run.

**The cost.** A rename takes one more `stat`, and a folder's one for each file within. A job that has gone back takes two more rounds at a loop's end and in `halyard_finalize`.

## Still open

**`scratch-database-fails`:** each step opens a scratch database, which SQLite reads before it writes, and removes it. A kill before a save has noted that name gives 65.
No log of the restarted job can pass it. Another program finds an older database there at step 0, uses its rows and removes it. After the same kill it makes the same calls, finds the same files, and is wrong: `files.Databases` has it.
Only the lost life knew which it was, and it would have to make that durable before each removal, which is more than a hook may do. So a calm run warns, and the message has the cure: remove the file first.

**`link-is-broken`,** which the model found with four operations: a file has two names, and is written in place. The set-up or a lost step removes one, so the repeated write reaches only the other, and the status is 0.
The rule for links looks only at the writes that find a link. Following each name by its inode failed too, as above. Untried: to note that a file had two names at the save, and doubt both if one is written.

These have no script:

- Steps remove a file and make it again, it is saved, and a lost step moves its folder. The repeated move lacks it, which is excused since steps remove such names. The model found this with four operations, and two loops or two kills.
- On a file system with whole seconds, one host reads a stale file and another changes and then replaces it, all within the second in which a lost step wrote it. The dates cannot order those.
- A folder is moved that lacks a file of which the moving rank has never heard, or a wrapper clears snapshots of a form that steps remove too. Both are [choices that no call shows](../files-by-proof.md#what-cannot-be-seen).
- A file of `halyard_file_add` keeps the rows of a trial from an earlier step. It is exempt from the watch, since lost steps change it too.
- A private file that is copied, and not renamed, is like a buffer of the program's own. A calm run does not warn of one that is renamed, since no save follows.
- These right programs end with 65: one whose whole snapshots have holes, in Fortran; one that ends a child before the preloaded library has reported; and one that replaces an input at its end, and resumes a checkpoint of 0.3.0.
