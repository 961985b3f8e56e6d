# A declared file is always just what the program has written

**The problem.** In 0.3.0 a declared file kept its old bytes after a restart, and the program wrote to [a stage in memory](files-go-back.md) until flags said that it was safe to commit. Of 500 small random programs, 106 got other bytes than a calm run, with status 0.
Models that tested 37323776 found [46 ways](bugs/declared-files-were-not-a-calm-runs.md) to show it. Most were one mistake: the library had to decide, at each close and each ending, whether the bytes on disk or those in the stage were the ones to keep, and at that time nobody knows.

| Rule | Random programs that are right | Why not |
|---|---|---|
| The stage | 394 of 500 | It also needs copies for readers, a lock that tells them, a watch on `stat`, and the cutting of tails. |
| Mend the stage's flags, case by case | Not built | Each of the 46 needed another flag, and a reader in another process can never be served. |
| Cut the file at each restore | Not built again | An outer or finished loop restores first, and cuts what a later one has saved. |
| **Side files** | 3,000 of 3,000 as a prototype of 124 lines. In the library, 3,000 of 3,000 while it was built, the last 1,200 of them on the final code | Chosen. It costs a copy at a restart. |

## The rule

1. Opening moves what is there to a side file, and makes a new one. So a set-up behaves as in a calm run, and a woken rank's descriptor no longer leads to the result.
2. A save notes every declared file of the process, open or closed.
3. When a restored loop comes to the *point* of its save, each noted file gets just its noted bytes, from whichever version has their CRC. What it held is put aside first, if a save has noted it.
4. A side file goes when the synced file contains it, or when the process exits with 0 after its work. No right answer depends on that exit handler, only tidiness.
5. What cannot go back is named, with status 65, and a calm run warns of it.
6. A failed write or sync stays failed until the file has gone back.

## What the rule has to be helped with

| Case | What was done, and what was not |
|---|---|
| Where is the point? | A note says which of five kinds of call made the save. The first version had no kind for a save before any call, and took a repeated `save(0)` for its point, which dropped a heading. The wide random test found that. |
| The point never comes, as after a save of the last step | A note has the range of the loop's *prologue*: what its body wrote before the first call. The new bytes begin with all of that or with none. The earlier run's later bytes, or a mark with its length at the loop's end, must rule one out, or the file is in doubt. Only the very file that was noted counts: seed 501107 took a former restart's heading for a footer. Going by the length alone would allow a date, but would take a conditional heading's absence for a heading. |
| The program reads its file just after the restore | Files that are open go back at the restore too, as in 0.3.0. Going back again at the point is then only a cut. |
| Two objects are restored before a step | A restore leaves a file alone if the noted bytes are a prefix of what another object has given it. A counter of saves was the first idea, but a finished loop that saves again overtakes a later loop's count. A loop that repeats its save by hand spares nothing: what was restored in its body is repeated work, and seed 500238 of `files.RandomPrograms` had those lines twice. |
| A woken rank or a second job opens the name | Side files are named by inode, so each save, close and ending sees in one `stat` that its file was moved, and moves it back. Once a job has ended its side files are gone, so a rank that wakes later has nothing to move back. |
| Two ranks open one name | An empty side file with the job's key, made by `O_EXCL`. The lock of 0.3.0 made the program's own `lockf` hang, and needed a lock service. |
| A job is refused | It renames the old files back. One that was emptied in place gets its copy's bytes. |
| The program renames or removes a closed file | The first save that notes a file gives it a second name. A save also notes which closed files have gone, and syncs their folders: a random power cut had undone a rename. The link goes when no kept save can want it. |
| The program removes the file's folder, or declares it as an input | Side files lie in the job's own folder, if the file is below that on the same disk. At first they lay beside it, and a model tester's `rmdir` failed. |
| Another rank reads a closed file | Members meet after a restore and not at the point, so closed files go back at the restore too, by a rename. The same tester had read half of one. |
| `gzip` refuses a file with two names | A file that was opened outside any step, and has up to 256 MiB, gets a copy in place of the link when it is closed. Copying snapshots too would double what they take. |
| Hard links, a mounted file, a folder with no right to create | The file is copied aside and emptied in place, and the copy lies in the job's folder if need be. A woken rank is not fenced off such a file. |
| 60,000 closed files | Beyond 256, their notes go to a side file, and the checkpoint has its length and CRC. A save looks at those that the watch has seen touched, and at the rest only every 200 µs for each. Forgetting old files was simpler, but would pass a cleared folder. |
| Another number of ranks | All members get all notes, and a file is taken back by whoever opens it. Member 0 takes over those that nobody has touched by the second save. |
| Which side files may a job remove? | All of a file that it has finished, unless that is in doubt or [other work has marked it](#side-files-of-other-work). |

A file from `halyard_file_add` does not go back. The library holds a descriptor of its own, since Linux reports a failed write-back only to those that were open, and only once.
It drops HDF5's `flock` on the file. Telling users to set `locking=False` would have left each program that lacks it to die beside a paused host.

## Closed files are noted as they are

At first a save noted only that a closed file had gone or changed, and a restart had a case for each. Now it notes the file's present bytes, whoever has written them, so one path takes every closed file back.
Only a file that is open by other means at the save has no noted bytes, and is named. A second name keeps each version, or a copy once the program has overwritten the file, if that has up to 256 MiB.
A save reads and syncs a changed file on the program's thread. A file that a step has made, and that a lost step is the first to overwrite, is still named: only a copy of every snapshot would keep it.

| Who tells a save what has changed? | Verdict |
|---|---|
| A look at every file | 60,000 of them make each save dearer than the last. |
| The date of the link's last change, at the restore | It would compare two clocks, and is too coarse. |
| **The watch's log** | Taken. The slow look at all stays for what other processes do, and a blind watch makes each save look at all. |

A member's log also shows whether its steps remove files that it has not written. If one does, and one has closed declared files, they meet at each save as for symmetric memory, and once more at the point.
Other jobs pay three words in the vote. If a member writes to another's file, [a changed one is not taken back](bugs/what-lies-around-a-declared-file.md#found-in-those-fixes-and-in-the-new-rule-for-closed-files). Pooling the members' logs in place of a meeting would wait for nobody, but a file that goes before its first save has no link, so its bytes would be lost all the same.

6,000 steps in Python that each close a file on a tmpfs, with a save after every ten, took 5.7 to 7.9 s before this rule and the marks below, and 5.1 to 8.3 s with them. That is six runs each on a busy machine, half of them with a `directory`.

## Side files of other work

A job that ends well must not delete what an interrupted one needs, and must not leave a file for each job that was killed before its first save.

| Option | Verdict |
|---|---|
| Remove all of that name | The interrupted job is refused. |
| Spare what a job has found | A job cannot tell a stranger's from those of its own earlier tries, so they pile up. |
| A mark with the job's number | A job that is killed between its mark and its commit leaves one that no successor knows. |
| **A mark with the work's name** | Taken: a digest of the first object's name and description, and of its directory or `--checkpoint-dir`. Only checkpoints that outlive their job make one. |

Other work that ends beside a mark renames the side files after it, so its own successors leave nothing more. They go when the marked work ends well.
It costs an empty file for each noted file. Work that is abandoned, or resumed from a directory of another name, leaves its side files for the user to remove. Beside the marks of two works nothing is removed.

## What it costs

One rank and one kill, on four busy cores of a shared machine, one run each, so only large differences count. The small files lay on a tmpfs, with a save after every ten.

| | 0.3.0 | Side files |
|---|--:|--:|
| 60,000 closed files: the steps | 244 s | 39 s |
| The same with a plain `fopen` | 8 s | 16 s |
| Memory of the rank | 99 MiB | 30 MiB |
| Restart, until the first step | 0.4 s | 0.5 s |
| `halyard_finalize` | 0.0 s | 1.1 s |
| 10 GiB on ext4: the steps | 7 s | 26 s |
| Restart, until the first step | 3 s | 25 s |
| Closing and `halyard_finalize` | 2 s | 6 s |
| Memory of the rank | 11 MiB | 12 MiB |

The second and sixth rows do the same work in both versions, and so show how much the load differed. A restart reads the file as before, and now also writes it, and needs room for it twice until the repeated steps have been saved.

