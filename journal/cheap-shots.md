# What it costs to protect a shot

**The problem.** A first inversion took 40 lines of scaffolding, and checkpoints inside its shots took an evaluation from 1.7 s to 4.3 s with no failure.
Each inner loop made the pages of a snapshot, saved its initial state and waited for that, and saved again after 0.5 s to learn the cost.

**The limit** is nothing: a shot that is shorter than Young's interval should do no work for failures at all.

## Measurements

`bench/shot_cost.py`, with three ranks on three launchers of one quiet 32-core machine. Protected and bare shots take turns. Each cell has the medians of three runs, in percent more time.

| A shot, and its state at each rank | Before | Its own `Checkpoint` | `Shots.steps` |
|---|---|---|---|
| 0.03 s, 5 MiB | 127, 139, 174 | 27, 29, 33 | 0.8, 2.1, -2.5 |
| 0.13 s, 41 MiB | 134, 133, 159 | 5.4, 12.7, 4.3 | 0.7, -0.1, 4.9 |
| 1.3 s, 163 MiB | 26, 44, 58 | -2.5, -2.8, 0.0 | 0.5, -0.6, 9.2 |
| 2.2 s in steps of 90 us, 5 MiB | 4, 23, 23 | 18, 7, 13 | 0.5, 0.6, 7.6 |

The last two rows have only two pairs in a run, and like shots differed by 10%.

Shots that are long enough to have an object were then timed with more pairs, four jobs at a time. Single pairs ranged from -18% to 53%.

| `Shots.steps` | Pairs in a run | Medians of three runs |
|---|--:|---|
| 1.3 s, 163 MiB | 18 | 5.1, 4.4, 1.3 |
| 2.2 s in steps of 90 us, 5 MiB | 10 | 6.6, 15.2, 4.5 |
| 13 s, 2 MiB | 2 | 3.4, 3.2, 8.2 |
| 13 s, 10 MiB | 2 | 12.7, -2.3, 2.4 |

A protected step then took 2.5 us more of the processor, and a step with no object 0.3 us. One generator in place of two, and fewer checked steps, made that 1.4 us.
With that, and two cores for each launcher:

| `Shots.steps` | Pairs in a run | Medians of three runs |
|---|--:|---|
| 1.4 s, 163 MiB | 18 | -2.6, -0.7, 4.1 |
| 2.1 s in steps of 100 us, 5 MiB | 13 | 1.9, 3.2, 2.9 |
| 8 s, 2 MiB | 3 | 5.1, 6.1, 7.8 |
| 8 s, 10 MiB | 3 | 4.9, -2.8, 1.3 |

The third row misses 5%, for no known cause. It is the only one whose shots are long enough to save, by the guessed cost. Single pairs differ by up to 30%.
The host's shared memory with 163 MiB at each of three ranks fell from 1,985 MiB to 12.

## What each change does

1. **No initial state and no snapshot ahead** for a loop inside another, which [must now declare that](bugs/inner-loop-starts-otherwise.md): the step from the first column to the second. A restart repeats the outer step, which makes that state again.
2. **A guessed cost in place of the early save,** 2 ms and 10 ms a MiB. It was not timed by itself. A guess that is four times too high only doubles the interval.
3. **No object at all** in shots that have proved shorter than a second: the first two rows of the last column. An object takes 2.3 ms to make and end on one host, and 10 ms on three that share three busy cores.
4. **A bare call at most steps:** the last row. It [saved abandoned arrays](bugs/loops-and-sums-of-shots.md), and has gone. `Checkpoint.step` takes 7.5 us, of which the state's checks are 4, and the care for Ctrl-C about 2.5.

## Options

| Option | Result |
|---|---|
| No later loop saves its initial state | No. A program may skip a finished loop, and [then begins the next wrongly](bugs/later-loop-starts-wrong.md). So a loop outside any other keeps that save, unless it is declared empty and no declared file is open. So does one with `interval_steps`, or `will_rejoin`. |
| Only the first loop in an outer step is spared | Safer, since an inner loop can be skipped too. But every adjoint loop would pay. |
| "Empty" means that the contents do not matter | It costs no `memset`, but a false declaration would show only after a failure. With zeros it shows in every run. |
| Leave empty entries out of a save | Not built: a part has one size. So a state that is only partly empty gains nothing. |
| Call the library at every twelfth step | Not built. The watch of time levels compares a step's exchanges across a restart, and the two might have different strides. |
| Save SciPy's own state | It is private, and differs between versions. Replaying the recorded sums works with any optimizer that repeats itself, and a digest of the arguments checks that. |
| Sum with `allreduce` | Its bits depend on the number of groups. Each shot's result is broadcast instead, which costs every rank one model for each shot. |
| Force a save after each round, before the shots' objects go | A save by hand does not take back what a replay writes to a declared file. The objects go after the next step's call. |

**Two mistakes.** The example first failed its own rehearsal, since `stored` held the shot before's values until they were overwritten. That is what `empty` is for.
And a shot's loop could be saved before its sum's digest was, so an optimizer that did not repeat itself would have got a mixed gradient. The digest is now in the loop's name.

## What is left

- A C or Fortran shot with an object of its own pays the fixed milliseconds, so it meets 5% only from about 0.2 s on.
- A `Shots` object resumes only on as many ranks, and every save copies all the sums that a rank keeps.
- A drain during protected shots can wait for its deadline, if some group has finished its shot and waits for one that stands still.

## Redoing tasks

`--redo` drops the tasks from what the disks say, and gives them its date as a [choice](one-label-one-rule.md), so no older checkpoint fits. A command that edits the lists was the other option.
It would have to run on every disk, and one that it missed would undo it in silence. So at first did [a disk that was away](bugs/redo-and-an-absent-disk.md).
