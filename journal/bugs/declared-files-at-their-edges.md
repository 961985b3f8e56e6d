# Declared files go wrong at the edges of the side files

**Open**, but for those in the last section. A model found these, testing 670f650a, the first commit with side files. Each showed in at least 3 of 3 runs, and its control passed.
Each script is [an expected failure](../../tests/open/README.md) until it is fixed. The last column says what 0.3.0 does.

## Lost data or a wrong result

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`declared-cross-remove`](../../tests/open/declared/declared-cross-remove.py) | Rank 0 writes declared snapshots; rank 1 renames each in the next step. | Rank 1 removes the file just after its own step call, before rank 0's save of that step has looked. It is noted as kGone and does not come back: 162 for 171, with status 0. | wrong too |
| [`declared-gone-then-made`](../../tests/open/declared/declared-gone-then-made.py) | The set-up writes a declared model. Later steps rename it, and write its successor whole with a plain open. After a kill that successor is gone, with status 0. | look_for never looks again once a note is kGone. The restart's set-up moves the successor aside, the point retires the name, and the ending deletes the side file. | refuses the restart |
| [`declared-last-save-footer`](../../tests/open/declared/declared-last-save-footer.py) | The work writes a rule at step 0 and another after its last step, which it saves by hand. After a kill the second is missing, with status 0. | make_up_for_point assumes that the prologue is written again, and takes a footer that begins alike as proof. | right |
| [`declared-other-rank-reads`](../../tests/open/declared/declared-other-rank-reads.py) | Rank 0's set-up writes a declared table with a dated heading, and closes it. Each step of rank 1 reads it. After a restart it reads a part. | SideFiles::replace_by empties the name and then copies, inside rank 0's first step call, while other ranks are past theirs. The result is 6080 for 6400, with status 0. | named it, with 65 |

## A right job fails or is refused

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`declared-dated-after-restore`](../../tests/open/declared/declared-dated-after-restore.py) | A save-only loop writes a small dated file whole at the top of its body. One kill gives 65, of which the calm run does not warn. | The point is the restore, so resume_late sets must_end_as, and other bytes give kOpenedLate. The calm run's warning covers only open files. | right |
| [`declared-hand-only`](../../tests/open/declared/declared-hand-only.py), by hand only | A save-only loop opens its report after the restore. Its 0.3.0 checkpoint (OLD_HALYARD) resumes with 65. | The old note has Prologue::kUnknown, so make_up_for_point gives kUnplaced. The file is right, and 0.3.0 gave no warning. | right |
| [`declared-listed-removed`](../../tests/open/declared/declared-listed-removed.py) | Steps write 3000 declared snapshots, and later steps read and remove them. After a kill those of the lost steps do not come back. | ClosedFiles::take_back gives up on a missing file with kNotLookedFor, though its link is there. It takes over 256 closed files, and saves closer together than 200 us times their number. Each restart dies of FileNotFoundError. | not run |
| [`declared-second-job`](../../tests/open/declared/declared-second-job.py) | A job is killed. Another, with its own checkpoints, ends well in that folder, and deletes the side file with the first one's saved lines. | remove_side_files removes all of that name. The first job is then refused. (files.md says only 'until a job ends well'.) | not run; it has no side files |

## Other broken promises

| Test | How it shows | Cause | 0.3.0 |
|---|---|---|---|
| [`declared-refused-link`](../../tests/open/declared/declared-refused-link.py) | A refused job leaves a report that has a second name emptied. | give_name_back does nothing for a file that was emptied in place. Both names have only the heading, and the bytes are in a hidden copy. | right |

## Fixed since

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
