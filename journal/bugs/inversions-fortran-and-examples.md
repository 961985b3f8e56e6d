# Inversions, Fortran and the examples resume wrongly

**Open.** Models found these, testing 37323776 as its users would. The paths and lines are that commit's. Most causes come from reading and from a control, and no fix has been tried.

**What would fix them.** These rules would remove most of the rows. `Shots` knows a sum by its function as well as its arguments. A replay is progress. What the manual says is refused is refused however the program is linked, or that way of linking is refused.

Each script is [an expected failure](../../tests/open/README.md), `known_bug.NAME`, unless its row says otherwise.

## Lost data, a wrong result or a false success

| Test | How it shows | Cause |
|---|---|---|
| [`more-iterations-replay-another-bands-sums`](../../tests/open/endings/more-iterations-replay-another-bands-sums.py) | No fault. The manual's gradient descent, over two frequency bands (`shots.sum(partial(one_shot, band=band), model)`), with a `directory` and `--input`. It is run again with 10 iterations a band for 5, as inversion.md offers. The second job takes band 2's saved sums for band 1's iterations 6 to 10, and ends with 0 and another model than a fresh job's (3.055 for 3.142), with no word. 4 of 4 runs. New in 0.3.0. | bindings/python/halyard/_shots.py:121 digests only the array arguments, and not the function (its name, code, `partial`'s arguments or closure). A replayed sum leads to the very model that the first job had next, so every digest matches. Read, and agrees with the run. |
| [`fortran-array-that-grows-is-saved-in-part`](../../tests/open/endings/fortran-array-that-grows-is-saved-in-part.py) | A Fortran solver gives an allocatable array to `halyard_checkpoint_add`, and lengthens it by assignment, `energy = [energy, e]`. The changelog says that state which "has changed its size" is refused. It is not: each save copies the old, freed block, and after one kill the job ends with 0 and 61 values for 101. 4 of 4 runs. 0.2.0 has it too, but did not promise to refuse it. | gfortran uses `realloc` for such an assignment, and src/checkpoint/files/open_watch.cc:189 watches only `free`. The size is checked only for `add_pointer` (bindings/fortran/checkpoints.c:37-40). Read, and agrees with the run. |
| [`rtm-redo-leaves-the-bad-shot-in-the-image`](../../tests/open/endings/rtm-redo-leaves-the-bad-shot-in-the-image.py) | No fault. A finished survey of `halyard-rtm` tasks; one shot's SEG-Y file was bad, so the user replaces it and runs the same command with `--redo 2`. The job says "4 done" and ends with 0, but writes no image: `image.sgy` is still the one with the bad shot. The redone shot lies alone in a new folder, where it can never be stacked. 4 of 4 runs. `--redo` is new in 0.3.0. | examples/rtm/inputs.cc:36 puts every file's date in the survey's name, and examples/rtm/shot_files.cc:46 lets a task pass if the same command's other folder is *complete*, although only some tasks will run. Confirmed by the folders. |
| [`static-fortran-saves-a-deallocated-array`](../../tests/open/endings/static-fortran-saves-a-deallocated-array.py) | A Fortran solver replaces an added array by `move_alloc` at each step. With the shared runtime it is refused, as the changelog says. With `-static-libgfortran` it is not, and after one kill it ends with 0 and 4995 for 5050. No page gives that condition. 4 of 4 runs. 0.2.0 has it too, but did not promise to refuse it. | `free` is watched only in objects that need libgfortran.so.5 (src/checkpoint/files/open_watch.cc:187, loaded_code.cc:128). Confirmed by the control. |

## A job hangs, ends or is refused

| Test | How it shows | Cause |
|---|---|---|
| [`replay-of-an-inversion-trips-the-step-deadline`](../../tests/open/endings/replay-of-an-inversion-trips-the-step-deadline.py) | An inversion spends 0.3 s between its sums, and has `HALYARD_STEP_TIMEOUT=4s`, as cluster.md advises ("several times the slowest step"). A calm run passes. After one kill at iteration 47, each restart is ended in its replay ("no rank has taken a step"), and the job ends with 124. The longer an inversion has run, the surer this is, and by reading a later job meets it too. 4 of 4 runs. New in 0.3.0. | bindings/python/halyard/_shots.py:123-125 returns a replayed sum with no step call and no sign of progress, so tools/launcher/watch/step_watch.cc:47 counts the whole replay as one step. Confirmed by the message. |
| [`inversion-cannot-go-on-with-other-hosts`](../../tests/open/endings/inversion-cannot-go-on-with-other-hosts.py) | No fault. An inversion makes its grid in the set-up, as the example does, and has a `directory` and `--input`. It runs with 8 ranks on four hosts, and then with 8 ranks on two. inversion.md asks only for "as many shots and ranks", but the second job is refused, and told to start afresh. The sums hold nothing of the grid. 4 of 4, and also from 1 host to 3 or 4. New in 0.3.0. | src/checkpoint/checkpoint.cc:131 counts every living grid's block as a part of the sums' layout, and src/archive/recut.cc:309 refuses state by functions on other blocks. Confirmed by the message. |
