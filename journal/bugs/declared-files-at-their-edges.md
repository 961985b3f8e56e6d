# Declared files go wrong at the edges of the side files

A model found these, testing 670f650a, the first commit with side files. Each showed in at least 3 of 3 runs, and its control passed. All but `declared-hand-only` are fixed, and their scripts are the tests `fixed_bug.NAME`.

## Open, with no fix

[`declared-hand-only`](../../tests/open/declared/declared-hand-only.py), by hand only: a loop with no step calls opens its report after the restore. Its checkpoint of 0.3.0 resumes with status 65, though the file is right.
Two programs leave the same checkpoint and side file, and write the same bytes after the restore: one whose first new line is a step's, and one in which it is a heading with a date. No call lies between, so one of them must be named, or get other bytes with status 0.
That the new bytes do not begin as the file does would pass this script, whose lines are `0` and `10`, but no real report. The changelog has the cure, which works with the old checkpoint too: open the file before the restore.

## Open, with no cause yet

`known_bug.files.dated_files_of_a_destroyed_loop` is seed 502363 of the random programs, the only bad one of its 2,000. A destroyed loop writes closed files with dates in them, and three kills come on changing numbers of ranks.
The job names two files as lost and ends with 65, though they are right. Each start writes other bytes there, and presumably one version goes while an earlier job's checkpoint still notes it.

## Fixed by one rule for closed files, and one for side files

[The design](../side-files.md#closed-files-are-noted-as-they-are) has the rules and their cost.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| [`declared-gone-then-made`](../../tests/open/declared/declared-gone-then-made.py) | Steps rename a declared model, and write its successor with a plain open. After a kill that was gone with status 0, and later kept with 65. | A save noted only that a closed file had gone or changed. | It notes the file as it is now. |
| [`declared-listed-removed`](../../tests/open/declared/declared-listed-removed.py) | Steps read and remove 3,000 snapshots. Those of the lost steps did not come back, and later came back with 65. | A save looked at listed files only now and then, so a missing one was a guess. | It also looks at each that the watch has seen touched. |
| [`declared-cross-remove`](../../tests/open/declared/declared-cross-remove.py) | Rank 1 removes each of rank 0's snapshots in the next step: 162 for 171, with status 0. | It did so just after its own step call, before rank 0's save had looked. After a restart it did so before rank 0's point, which put the file back. | Such members meet at each save, and at the point. [One race is left](saves-by-hand-and-added-files.md). |
| [`declared-other-rank-reads`](../../tests/open/declared/declared-other-rank-reads.py) | Rank 1 read half of rank 0's closed table after a restart: 6080 for 6400. | It was emptied and copied in rank 0's first step call. | 9a66e880 takes it back at the restore, by a rename. The script was then only marked as a race. |
| [`declared-last-save-footer`](../../tests/open/declared/declared-last-save-footer.py) | A rule is written at step 0, and again after the last step, which is saved by hand. The second was lost with status 0, and later named with 65. | A footer that began as the heading does was taken for it. | The earlier run's later bytes, or a mark of its end, must rule one reading out. A rank that is interrupted flushes them. |
| [`declared-dated-after-restore`](../../tests/open/declared/declared-dated-after-restore.py) | A loop with no step calls writes a dated file whole at the top of its body. One kill gave 65. | It was opened after the point, and closed with other bytes than were noted. | In a job's own restart it gets the noted bytes, which are final. A later job still names it, since that may have more to write. |
| [`declared-second-job`](../../tests/open/declared/declared-second-job.py) | A job that ended well deleted the side file with an interrupted job's saved lines. | It removed all of that name. | A checkpoint that outlives its job marks each file that it notes, and other work spares those. |
| [`declared-refused-link`](../../tests/open/declared/declared-refused-link.py) | A refused job left a report that has a second name emptied. | Only a file that had been moved was put back. | The copy is written back in place. |

## Fixed earlier

f7e12763, 9a66e880 and 2aa6e1fd fixed these, and their scripts are now the tests `fixed_bug.NAME`. [The page on declared files](declared-files-were-not-a-calm-runs.md) has the design.

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`declared-ending-deletes-the-result`](../../tests/open/declared/declared-ending-deletes-the-result.py) | A job has finalized, and is still plotting. The command is started again by mistake, and opens the report. The first job exits with 0 and deletes its own result, so the second, once refused, has nothing to put back. | DeclaredFiles::end calls remove_side_files without take_names_again, so it deletes the -moved name of its own live file. The finished report is then nowhere; only the second job's heading is left. | right |
| [`declared-patched-header-is-undone`](../../tests/open/declared/declared-patched-header-is-undone.py) | A declared file is closed, and its count is then filled in in place. A later restart takes that back, with status 0. | ClosedFiles::look_for compares inode and length, not written_at, so the save notes the bytes at closing, and take_back puts the side copy over the patched file. For a step's file (a link, no copy) it gives 65 with a right file. | right |
| [`declared-appended-in-setup`](../../tests/open/declared/declared-appended-in-setup.py) | The set-up closes a declared file and appends to it with a plain open. One kill gives 65 for a right file. | ClosedFiles::take_back returns false for kReplaced if the set-up has made it again, though the set-up has also appended again. | worse (wrong with 0) |
| [`declared-closed-by-a-saved-step`](../../tests/open/declared/declared-closed-by-a-saved-step.py) | The set-up opens a spin-up log, step 5 closes it, and the program packs it after the steps. After a kill in between, the job ends with 65. | take_back ignores that the note is kClosed: the file that the restart's set-up has opened stays open for good, so a later removal gives kChanged. | 65 too |
| [`declared-closed-then-renamed`](../../tests/open/declared/declared-closed-then-renamed.py) | Step 5 closes a log that the set-up has opened, and step 17 renames it. After kills at 15 and 25: status 65, and an empty file under the old name. | As declared-closed-by-a-saved-step. The next save notes kRenamed. | refuses the restart |
| [`declared-destroyed-first-loop`](../../tests/open/declared/declared-destroyed-first-loop.py) | A closed first loop has written snapshots, which the second reads and removes. One kill gives 65 for a right result. | DeclaredFiles::forget drops the loop's kept saves, so links go, though its checkpoint in the directory is restored again. kLost is firm, though the later loop's note says kGone. | worse (fails) |
| [`declared-input-folder`](../../tests/open/declared/declared-input-folder.py) | A first loop writes a declared file into a folder, which a second loop declares as its input. One kill, and the restore is refused. | InputListing::list counts .NAME.kept-* files, which differ in each incarnation. The job has HALYARD_TRUST_INPUTS=on, as the library's message advises. | right |
| [`declared-last-save-two-loops`](../../tests/open/declared/declared-last-save-two-loops.py) | The work writes a heading at step 0, saves its last step by hand, and writes a total. A kill in a later loop gives 65 for a right file. | make_up_for_point adds kUnplaced as a firm doubt, though the heading is written only at step 0, and though the later loop's restore replaces those bytes. | right |
| [`declared-resize-rolling`](../../tests/open/declared/declared-resize-rolling.py) | Steps keep the last two declared snapshots. Killed on 3 ranks and resumed on 2, those that lost steps removed do not come back. | take_back_closed leaves a closed file alone if it is not is_own, which after a recut none is. The program dies of FileNotFoundError. Also, links of inherited files that the new job removes early stay for good. | not run |
| [`declared-rmdir`](../../tests/open/declared/declared-rmdir.py) | No fault. A closed declared file is moved out of its scratch folder, which then cannot be removed. | The side copy made at closing stays in the folder until exit: ENOTEMPTY. | right |
| [`declared-copies-pile-up`](../../tests/open/declared/declared-copies-pile-up.py) | Each restart leaves a whole copy of a set-up's closed file, and of a report with timings. | A source is removed only if the file contains its lost tail too, and a closed file's older version never before the end. So a long job with restarts can fill the disk. | no copies |
| [`declared-folder-renamed`](../../tests/open/declared/declared-folder-renamed.py) | No fault. The output's folder is renamed when the report is closed. A hidden full copy stays in it for good. | remove_side_files lists only the old folder. A kill after that rename is refused (as in 0.3.0), though a copy is there. | leaves nothing |
| [`declared-no-loop-leaves-copies`](../../tests/open/declared/declared-no-loop-leaves-copies.py) | No fault. A job of two ranks with no checkpoint loop ends well three times. Each run leaves the earlier result as a hidden file, for good. | DeclaredFiles::end removes them only if has_begun_a_loop_ or is_only_rank_, even after halyard_finalize. Each run adds a full copy. | leaves nothing |
