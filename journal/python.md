# The Python binding

## The problem

`import halyard` must come from `make install` and from `pip install .`, work on NumPy arrays in place, release the GIL, answer Ctrl-C, and add at most 20 µs to
an exchange of 64 KiB strips. A cluster often has several Pythons, and its login nodes often have no network. The development machine showed both: the `python3`
on its `PATH` was not Debian's, and had no NumPy.

## How to reach C

| Option | For | Against |
|---|---|---|
| pybind11 | The cheapest calls | It is compiled for one minor version of one interpreter, and needs its headers at build time. |
| ctypes | It is in the standard library. | Every prototype and struct is written out again, and can drift from the headers unnoticed. |
| **cffi, reading the preprocessed `halyard.h`** | No declaration is repeated, nothing is compiled against Python, and the build needs no Python. | The header is parsed at each import, and argument checks run in Python. |

Only cffi was built. For pip, a build backend of 100 lines in the tree needs nothing but the standard library. With setuptools or scikit-build, pip's
isolated build would first try to download them.

## What a call costs

[bench/python_exchange.py](../bench/python_exchange.py) alternates batches of 100 steps from C and from Python, in the same two processes. Each step swaps six strips of
64 KiB. These are medians of the differences in µs, for each run, from a release build on a machine that was busy with other work.

| Python minus C | Shared memory | TCP |
|---|---|---|
| The grid object | 3.8, 3.4, 3.8, 3.6 | 3.9, 3.9 |
| The halo object: twelve more calls, and NumPy's copy into each outbox | 17.3, 16.0, 15.6, 14.8 | 9.9, 15.1 |
| Six puts and a wait, as first written | 46.3, 44.0 | 51.5 |
| The same, with the usual case first | 16.6, 16.7, 17.8, 12.0 | **20.8**, 17.4 |

The wrong guess was that cffi's calls would dominate. The time went to our own helper functions, each checking one argument. `put` now tries the usual
case in one expression, and leaves every diagnosis to the general path. One TCP run still missed the target, by 4%.

Four later runs over shared memory, at a load average of 60 to 240 on 32 cores, gave 11 to 14 µs for the grid object, 27 to 48 for the halo object, and 36 to 43 for puts.
So on a machine that crowded, only the grid object meets the target.

## Ctrl-C

Python runs a signal's handler only when the main thread comes back from C.

| Option | Outcome |
|---|---|
| Wait in slices of 0.1 s | Used for waits on words, which have a timeout and can be repeated. A barrier cannot. |
| Give every collective call a timeout | Not built. A call that is abandoned half way leaves its group in no known state. |
| Make each blocking call on another thread | Not built. Every exchange would pay for two wake-ups. |
| **A thread that hears the signal, and resigns from the job if the call is still blocked after 0.5 s** | Used for the rest. It costs nothing until the signal comes. |

`halyard_resign` was added for this. It reuses the path by which a process gives up after a fatal error, so the other ranks see an ordinary failure.

## Arrays that outlive the job

`halyard_finalize` unmaps the heap, so printing a symmetric array afterwards would be a segmentation fault. Copying the live arrays out could double a large job's memory at its
very end. The option `keep_memory` leaves the heap mapped instead, at the price of holding its pages until the process exits.

## The checkpoint's state is a mapping

Python programs swap and rebind arrays freely: `u, old = old, u`. A checkpoint that held the arrays themselves would restore them into the wrong roles after an odd number
of swaps, silently. So it held a dict or a namespace, and looked the arrays up at every step. That could not be made right, and [each name is now fixed to one array](#a-name-is-fixed-to-one-array).

The first version had a wrong answer of its own. A grid gives out blocks according to the hosts, so a job that resumed from a directory on other hosts could load one block's state into
another of the same shape. The C API's `halyard_checkpoint_add_grid` guards against that, and the binding did not use it. Each array's name now holds its type and the rank's blocks.

## A name is fixed to one array

To follow the entries, a restore had to decide which array should get which values, and which field was whose. It went by addresses, digests and the lines that had
made the fields. That grew to 952 lines, and [each fix](bugs/python-private-levels.md) left natural programs silently wrong, [or broke others](bugs/python-levels-filled-again.md).

| Option | Outcome |
|---|---|
| Restore by name, into whichever array the entry has | Wrong for a program that sets its entries by the step's number. |
| Restore each array's own values | Wrong for one that swaps its variables along with the entries. |
| Infer which of the two it is | The two make the same calls until the restore. Nine tests still showed wrong answers. |
| **Fix each name to one array, and raise if it is rebound** | Chosen. `Levels` picks an array by the step's number, so nothing needs to be put back. The mistake shows in a run with no fault. |

The library now restores straight into the program's arrays, so the binding needs no second copy of the state and no callbacks. Only masks are copied.
The price is that a program which swapped or replaced entries must change a few lines.

**Bindings.** A restore also used to put back each field's binding. Merely dropping that would have made a right program silently wrong: one that binds the next level
at the end of each step. After a restart its field is on the first level. So a binding that differs from the set-up's ends at the next step or save, and an exchange that relies
on it raises. This also refuses a right program that binds just before `step`. Letting that pass would need a guess at whether it binds there after every restart.

**An exchange that takes the array** does not leave the field bound to it, since a later `gather()` would then return the step before's level in silence. Nor does the field
fall back on its first array, for the same reason. It raises until it is given one.

**Stored files.** They end with the table from which roles were inferred, and a file is accepted only for the same names and sizes. So that part is still added, and never read.
It costs 8 KiB for each rank. A file holds each entry's values under its name, so a program that swapped can resume if it copies instead. `Levels` has other names, `u[0]` and `u[1]`,
and so such a file is refused to it, and never read the wrong way round.

**Speed.** `bench/python_exchange.py` gave these µs more than C for a grid's exchange, in alternate runs over shared memory on a busy machine.

| | |
|---|---|
| With the reference counts | 12.9, 13.5, 14.5 |
| Without | 11.1, 11.5, 11.3 |
| Without, and given the array | 12.6, 14.7, 8.8 |

## Further rules for exits

- An uncaught exception ends the rank without finalizing, so the others see a failure and do not wait for it. So does `sys.exit(1)` inside
  `checkpoint.run`. Elsewhere an exit with an error, by `sys.exit`, `exit` or `raise SystemExit`, first gives the others 2 s to finalize too. Any other exit finalizes, and a wait that only finalized ranks could end raises `Mismatch`.
  To end the whole job on an error of your own, call `halyard.abort(status)`. Prefer that beside mpi4py, where a rank must finalize before its exit status is known.
  After `sys.exit(3)` there, waits that name no ranks raise `Mismatch` once every rank has waited for about 10 s, and only in processes with no other Python thread or signal handler.
- Every call releases the GIL, so other threads run during a wait. A daemon thread may still be in a wait or a transfer when the program ends.
