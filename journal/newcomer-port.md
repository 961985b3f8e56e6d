# A newcomer's port

## The problem

The manual's examples are run by the tests, but their authors knew the library. So a programmer who had read only the manual and the installed files
wrote three serial codes, and took each to the grid object, to surviving a lost host, and to resuming from a directory.

| Code | Grid | What it needs | Lines for survival |
|---|---|---|--:|
| Shallow water, in Python | 203 x 151 | Three fields, corners, one periodic axis, a gauge's record | 5 |
| Fourth-order acoustic waves, in Fortran | 61 x 47 x 53 | Three rotating levels, 2 ghost cells | 11, and 9 to choose levels by step |
| The same in C++ | 59 x 67 x 43 | Three pointers that swap | 10 |

Each ran as six ranks under three launchers and a spare, on loopback, while the machine's load average was 150 to 250 on 32 cores. One launcher was killed
with its ranks: host 0, 1 and 2 were each tried. Then all were killed, and the job resumed from its directory. The C++ code was also drained. Every result
equalled the serial code's checksum, once the program kept the manual's rules. Nothing hung.

## What tripped

| What happened | What was done |
|---|---|
| **A wrong result, with status 0:** pointers were swapped, and the arrays were added by address. In Fortran, swapping is the usual way, and one clause of one page warned of it. | A warning, [below](#noticing-swapped-pointers), and a whole Fortran program in the manual |
| **A wrong result:** the body began at step 0 whatever step the loop gave. | The first step after a restore must be the restored one. That also refuses a Fortran loop that passes its own counter, which counts from 1 and would skip a step at each recovery, and it does so on the first run. |
| **A wrong result:** an array was left out of the state. | Only the manual. A field that is not kept may be a model or a scratch array, so the library cannot tell. |
| **No output, and status 0:** the manual's Fortran excerpt did not test `stat` after the loop, and a directory had been refused. | The manual's program tests it, and the rules say so. |
| The Fortran arguments' names were only in the source. | A table, which a test compares with the modules |
| A reduction in the set-up failed at the first failure, with a message about `halyard_recover`, which the program never called. | The message says to move it into the loop. It still shows only at a failure. |
| Resuming on another number of hosts listed every array twice, and advised emptying the directory. | It names the first array that differs, and first says how to resume. |
| When a host was lost, only the spare said so. | Host 0's launcher says so too. |
| The advice on rehearsing a loss left out the secret, and gave commands for 16 hosts. | Five lines that can be pasted |
| A Fortran call without `stat` stopped the survivors; Python was told to call a C function; a number in the state, and `halyard run script.py`, got no advice. | Each message gives the cure. |
| `make install` printed the folder for `PYTHONPATH` among hundreds of lines. | It ends with three `export` lines, and lists no files. |
| When a program's own bug has used up the restarts, the other ranks wait in the recovery until `HALYARD_GRACE` ends. | Nothing. It costs 10 s. |

Mending these showed one more. A program that swaps pointers may also add its grid, so that files from another placement are refused. The field's first
array is then kept twice, by address and by role, and whichever was added last won the restore. Now the role always does.

Valgrind reported the manual's own pattern, since the loop's first call read a status that the program had not set. Its test had covered only OpenSHMEM, and now
runs a grid and a checkpoint loop too.

## Noticing swapped pointers

| Option | Why not |
|---|---|
| Follow Fortran's pointers, as `halyard_checkpoint_add_pointer` follows C's | A C function gets a temporary copy of the pointer's descriptor. |
| Hash the state a step after each save, and compare when that step is repeated | It would catch a missing array too. But it reads the whole state again, and stale ghost cells or an OpenMP sum differ in a correct program. |
| Survivors compare a field's binding at a step with its binding the first time | It is certain. But it misses every drain and every resumed job, where only new processes are wrong. |
| **Save each field's last eight bindings with the state, and see whether their cycle goes on** | Chosen. The others were not built. |

It is a warning, because a correct program can change its scheme at the very step that was saved, as a migration does when it reverses time. An error would then
end that job at every attempt to resume. In eight runs with a lost host, the five with a wrong result all warned, and the three right ones did not.

It needs `halyard_checkpoint_add_grid`, and two whole turns of the levels before the checkpoint. It does not cover Python, whose checkpoint follows a swap of the
state's entries but not of the program's own variables.
