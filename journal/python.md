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
of swaps, silently. So it holds a dict or a namespace, and looks the arrays up at every step.

The first version had a wrong answer of its own. A grid gives out blocks according to the hosts, so a job that resumed from a directory on other hosts could load one block's state into
another of the same shape. The C API's `halyard_checkpoint_add_grid` guards against that, and the binding did not use it. Each array's name now holds its type and the rank's blocks.
