# An exit with an error at one Python rank hung a job of three or more

**Found by** a tester of the clients.

**Removed by** [finalizing in a C exit handler](#how-a-python-rank-learns-its-exit-status), which is given the real status. `python.RareEndings` has the endings that were misread. Beside mpi4py or a thread the status comes too late, so [there it is watched again](python-errors-beside-threads-and-mpi.md). Up to that section, this page describes the patching of `SystemExit` that this replaced.

**How it showed.** The ranks of a ring waited for each other's signals, and one called `sys.exit("bad input")`. Nobody got an error, and the job never ended. So it was with `raise SystemExit(1)` and the built-in `exit`.

**Cause.** An exit handler cannot see the status, so the rank finalized, and waited for the rest. A wait fails only when every other rank has finalized, and those that were left waited for each other.

**Fix.** Python takes its status from the `code` of the `SystemExit` that nothing has caught, and then shuts down. From `init` on, the package watches that attribute. If Python itself has read an error there, the rank finalizes as before, but resigns after 2 s.
Before Python 3.12, `sys.exit` makes no exception object unless something handles it. There the package replaces it with a function that does, in `sys` and in each module that has already imported it.

**Tried.**

- To resign at once would have ranks replaced that all end with an error after their work, and their status could be lost.
- The first two fixes wrapped `sys.exit`, kept its exception, and guessed from the traceback whether that had been caught. Testers broke both. They missed `sys.exit(main())` and every other way to exit, failed a job that caught an error and
  then called `exit(0)`, kept a caught exception's frames and their open files, and could not be pickled.

**Rejected.** A handler in C sees the status, but only after the program's arrays have been freed, and after mpi4py's `MPI_Finalize`, which would wait for the other ranks too.

**Tests.** `python.Endings` and `python.Exits`. Seven of the latter's cases failed with the second fix. Only Python 3.11 has been run.

**Cost.** A rank that exits with an error more than 2 s before the others now counts as failed, as it does in C. `SystemExit.code` is a property while the program runs, which relies on CPython.
Before Python 3.12, a `sys.exit` that was kept outside any module's variables before the package was imported is seen only if a `try` or a `with` lies around the call.

**Two more cases,** which a tester of this fix found. An error was not seen if the exception's class had a `code` of its own, which hides the property, or if a `__del__` read another exit's code meanwhile.
Now `SystemExit`'s subclasses inherit a `__getattribute__` that sees the reading, and a reading by Python itself is kept apart from the program's. `python.CodeOfAClass` has both.
The cost is a Python call for each attribute of such an exception. A class that has both its own `code` and its own `__getattribute__` is still not seen.

**Uncaught exceptions.** A tester of the clients found that one which an extension had only printed made a good end a failure, and that an earlier `code.interact` hid a real one, so that the job hung. The package went by `sys.last_value` and `sys.ps1`, which stay set.
It now also asks whether the exception passed through the outermost frame. `python.EarlierExceptions` has both. One that is printed with no traceback still counts as uncaught.

**What is left.** The three endings above, and an uncaught exception whose `sys.excepthook` has a second one printed through `PyRun_SimpleString`. The second replaces `sys.last_traceback`, and did not pass through the outermost frame, so the rank finalizes and the others are not told.
No fix for these was built. `known_bug.python.MisreadEndings` shows this one, and the class with its own `code` and `__getattribute__`.

## How a Python rank learns its exit status

### The problem

A program may end without calling `finalize`. If it ends well, the rank must finalize and wait for the others, however long they take. If it ends with an
error, they may be waiting for it, and must be told. Python gives its exit handlers no status.

### Options

| Option | Outcome |
|---|---|
| Wrap `sys.exit`, and watch `SystemExit.code` | Built three times. It changed a built-in class, and still misread four endings. |
| Always finalize, and give `Mismatch` to those who wait for that rank | Not enough alone. A wait that names no ranks may be for any of them, and fails only when all have finalized. Two such waiters hang, which is the bug as first found. Failing it sooner would break every program in which one rank ends early. |
| Take every exit without `finalize` for a failure, as in C | Not built. It breaks programs that the manual allows. |
| **Finalize in a C handler, from `on_exit`** | Chosen. The C library passes it the real status, so nothing is inferred. |

The last had been rejected before, because by then Python has freed the program's arrays. That was a wrong guess: one reference that is never given
back keeps all those that the library may still use. The tests of endings passed unchanged, but for Ctrl-C, below.

An uncaught exception is still noticed earlier, from `sys.last_traceback`, so that the rank resigns before Python joins a thread that waits. If that misses
one, the status tells 2 s later.

### What it costs

- The package has a compiled file, `at-exit.so`. It uses nothing of Python's, so one installation still serves every interpreter.
- Ctrl-C in that last wait ends the process by the signal, and prints no `KeyboardInterrupt`.
- mpi4py calls `MPI_Finalize` before any C handler. That waits for the other ranks, which may be waiting in `halyard.finalize` for this one. So while MPI has
  several ranks, the package finalizes first, with no status. After `sys.exit(3)` there, collective calls, exchanges and waits that name the rank raise
  `Mismatch`. Waits that name nobody raise it when the whole job stands still, after about 10 s: a rank that they depend on has finalized, and no other can
  ever write. For that, the slices of a Python wait carry one number, by which the library counts them as one wait with no timeout. The package gives it only if
  the process has no other Python thread and no signal handler. MPI's and NumPy's threads are taken not to write, since MPI's sleep in `epoll` and would hide every
  standstill. The same number lets the members at a save go on after 10 s, where they had waited for the whole start-up timeout.
  A rank that waits inside MPI for the one that has left still hangs, as in any mpi4py program.
