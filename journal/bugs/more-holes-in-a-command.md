# Three more ways in which two commands passed for one

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. Each of these scripts restored another run's state, with status 0.

| Script | Cause | Fix |
|---|---|---|
| `linked-checkpoint-dir-resumes-another-folders-run` | A disk was taken to lie in the working directory by its path's spelling | Links are resolved |
| `description-hides-another-members-program` | Other members' programs counted as arguments | Their names count as a part of the program |
| `python-scripts-under-a-profiler-share-a-checkpoint`, with `HOW=stdin` | `/dev/stdin` was taken for a script's path | Such a program is known by its code |

A survey whose disk lies in its working directory may now be moved with it, as a job may.

**Tests.** Cases of `checkpoint.HiddenCommands` and `.OtherSurveys`.

**Cost.** One more collective step for members that run different programs.

**Not bugs.** In `program-called-by-a-link-does-not-resume` the manual was at fault. A program may go by the name that it is called by, so that name must count, and the manual now says so.
Within one script, two like-named programs with like objects are refused, with the cure, since the hosts know a program only by its name.
