# An exit with an error at one Python rank hung a job of three or more

**Found by** a tester of the clients.

**Open.** In part: four rare endings are still misread.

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
