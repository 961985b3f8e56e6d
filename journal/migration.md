# The migration example

**The problem.** Seismic users run thousands of shots and stack the images. Written from the manual of 0.1, such a program needed 14 rules, and its
shot counter broke at the first failure. `halyard-rtm` had to show the whole pattern, in seconds, with no input files.

## Two dimensions

The solver was 3-D only, with 24 absorbing cells on every side, so a section one cell wide cost 49 times its cells. The default survey takes 15 core-seconds
in 2-D (4 ranks on 3 cores, 7 s), and by that factor would take some 12 minutes. So the solver gained `is_2d`: no sponge, ghost cells or weight along y, in the same kernel.
`halyard-seismic` never sets it. Its checksum, picture, traces and help were compared with the binary from before, and are the same; it also resumed that binary's checkpoints.

The first image was blank, with a perfectly repeatable checksum, because the solver still subtracted a sponge along y. Equal checksums prove nothing about an empty
image, so the program now warns of one, and the tests refuse that warning.

## The stack

| Option | Verdict |
|---|---|
| Each task adds to one shared file, under a lock | Not built. A task that is killed after adding, or cut off and still writing, adds twice, and the order of the sum changes its bits. |
| A file for each shot, with or without tasks | Not built. The first command would leave a directory behind, and need a shared one to survive the loss of rank 0's host. |
| **A checkpoint loop over the shots, and files only between tasks** | Chosen. A task is that loop with one shot. Both ways add the same floats in the same order, so they agree to the bit. |

Files lie in a directory named by a digest of the input, so a changed model never meets old images. Traces enter the digest by path, size and date, since hashing the
samples would have every task read the whole survey. A file that is changed with its size and date kept is therefore missed.

## When a loop's checkpoint goes

The first `Loop` destroyed its object in its destructor, as C++ suggests. A kill while the picture was being written then ran the whole survey again, with the right answer
and 13 warnings for 4 shots, because the loop over shots had just gone out of scope. Now `forget` is explicit. A shot's three loops are forgotten after the stack that holds
its image has been saved, and the loop over shots never is.

The library does not save when a loop ends, so a failure in the backward loop would repeat the forward loop's tail. `Loop::run` saves at the last step.

The snapshots are tracked, so that a save copies only the new ones. One shot of 600x1x240 with a save every 100 steps, on 3 ranks and 3 cores of a busy machine, run alternately:
3.90, 3.50 and 3.55 s without tracking, and 3.38, 3.23 and 3.28 s with it.

## The image

A row of point sources emits the integral of its input, so the receivers are fed the traces' derivative, which puts a reflector at the image's peak. Distance from the peak to the
true interface, in the middle 70% of the columns, for all four reflectors:

| Model | Shots | Within half a cell | Worst, in cells |
|---|--:|--:|--:|
| 300x1x120, the default | 12 | 838 of 840 | 1.5 |
| 200x1x80 | 8 | 556 of 560 | 1.5 |
| 200x1x80 | 4 | 542 of 560 | 5.5 |

The test began with four shots, and failed: they leave the dome's far flank unlit, and arcs above its top. It uses eight.
