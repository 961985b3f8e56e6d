# A Python error on or beside a thread, or beside mpi4py, was lost or hung the job

**Found by** model testers of 3db911ab.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| None | A solver's thread raised, and the job ended with 0. | Python's status ignores a thread's exception. | `threading.excepthook` makes the status 1. If the thread had made a call that waits for other ranks, the rank resigns at once. |
| `exception-beside-mpi4py-hangs-the-job` | One uncaught exception hung the manual's program. | The rank resigned, and then waited in mpi4py's `MPI_Finalize` for ranks that waited for it. | It exits from a `Py_AtExit` handler, which comes after Python has flushed its files, and before mpi4py's. |
| `exit-with-an-error-beside-a-thread-hangs-the-job`, `known-exit-beside-mpi4py-hangs` | `sys.exit(3)` hung the job. | The joining of threads and `MPI_Finalize` both come before the C handler that is told the status. | A program that has either gets back the [watch on `SystemExit.code`](python-exit-with-an-error.md). After an error those waits last 2 s, and then the rank resigns. |

The watch had been deleted because it missed some endings. Now it only adds to the C handler, so an ending that it misses fares as before. These were weighed in its place, and none was built.

| Option | Why not |
|---|---|
| Take `MPI_Finalize` over | mpi4py decides at its import whether it will finalize, and most programs import it first. |
| Trace the outermost frame | Exact, but before 3.12 it slows every bytecode of the main thread. |
| Fork, and let the child finish to learn the status | The child would inherit locks that other threads hold. |
| Give up on threads after any `sys.exit` | It fails a right program that exits with 0 while its solver runs. |

Before 3.12, `sys.exit(main())` looked `sys.exit` up before `main` had started the watch. Wrapping it in every program was tried, but `python.RareEndings` demands that one with no need of it is left alone.
So it is wrapped at the import if the main module has such a statement. `python.ExitLookedUpEarly` shows it. That search first compared bytes with a string (`import-fails-under-python-bb`).

**What is left** is [a stated limit](../../docs/known-issues.md#the-job-hangs): before 3.12, a `sys.exit` that was looked up before the package was imported. Python runs none of the package's code for it.
`known_bug.python.ExitFromBeforeTheImport` shows it.

**A subclass with its own `code`** hid the watch too. Each subclass now gets a `__getattribute__` that notes it, as the watch starts or as the class is made. That covers a value, a property and an object's own attribute. `python.ExitWithItsOwnCode` shows it.

**Tests.** `python.FailingThreads`, `.ExitBesideAThread` and `.FailingBesideMpi`. A test in `python.Starting` had expected `Mismatch` after `sys.exit(3)`, which was the bug. It now expects that after `sys.exit()`, and a twin expects `PeerFailed` after `sys.exit(3)`.

**Cost.** A program whose harmless thread raises now ends with 1. The package wraps `Thread.start`, and adds a finder of modules, to see a thread or mpi4py come.

**The first fix missed** a thread that fails after `halyard.finalize()`, as a model tester of the clients found with `thread-that-fails-after-finalize-gives-status-0`. It now counts once the process has ever joined. `python.FailingThreads` shows that.
