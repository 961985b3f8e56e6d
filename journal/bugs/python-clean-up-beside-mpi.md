# Cleaning up after an error hung a Python job that uses MPI

**Found by** a model tester of [the earlier fix](python-errors-beside-threads-and-mpi.md). In each case one rank failed while the others waited for it inside MPI, where Halyard can tell them nothing.

| Script | Cause | Fix |
|---|---|---|
| `exception-in-a-devito-program-hangs-the-job` | Devito calls `MPI.Finalize` from an exit handler, long before the `Py_AtExit` handler that was to forestall it. | After an error, once the threads are joined, `MPI.Finalize` first leaves the job, and does nothing if the rank has failed. If the function itself is a handler, a rank with an error leaves before all handlers. |
| `finalize-after-an-error-hangs-beside-mpi4py` | Only the finalize at exit had the 2 s of grace. | `halyard.finalize()` has them after a thread's death, and beside MPI while an error is passing. If it fails, MPI is left unfinished. |
| `exception-beside-a-writer-thread-hangs-the-job`, with MPI in place of the barrier | The rank resigned, but Python waited for its writer, and the launcher for its exit. | A resignation fails a job that uses MPI once `HALYARD_GRACE` has passed. |

`sys.exc_info()` is the same in a `finally` and in an `except` that has caught the error for good. A grace in both would fail a right program whose other ranks are slow, so the rest of the clause is followed in the bytecode.
To return at once and wait at the exit would be exact, but a program may rely on `finalize` as a barrier.

A model tester broke two right programs with the first version. It left the job early after a good end too (`exit-handler-after-mpis-finds-no-job`), and took any `raise` for the passing on of an error,
even `raise SystemExit(0)` (`good-exit-from-an-except-fails-beside-mpi4py`). It also took an error that was raised inside an `except` for caught (`finally-inside-an-except-hangs-beside-mpi4py`).

The second version counted only a bare `raise` (`except-that-raises-by-name-hangs-beside-mpi4py`), and read the source, which `python -c` does not have.
Now an `except` counts if every way through it raises an error, or exits with a constant one, unless a helper may exit first (`good-exit-in-a-helper-fails-beside-mpi4py`). `python.Clauses` has the forms, and was run with Python 3.9 to 3.14.

**Open.** A rank that has caught its error for good, and finalizes, does just what a right program does, so it waits: `known_bug.python.CaughtError`. So does one that computes its status afterwards, or that calls `MPI.Finalize()` in its own `finally`, as it would without Halyard.

**Tests.** `python.HandlersThatFinalizeMpi` and `python.FinalizingAfterAnError`.

**Cost.** Beside MPI, a rank fails if it finalizes in such a clause more than 2 s before the others, while an exception passes that is caught further out.
