# `sys.exit` with an error at one Python rank hung a job of three or more

**Found by** a tester of the clients.

**Open.** In part: an exit that does not go through `sys.exit` can still hang the job, and one that was caught can fail it.

**How it showed.** The ranks of a ring waited for each other's signals, and one called `sys.exit("bad input")`. Nobody got an error, and the job never ended.

**Cause.** An exit handler cannot see the status, so the rank finalized, and waited for the rest. A wait fails only when every other rank has finalized, and those that were left waited for each other.

**Fix.** The package wraps `sys.exit`. If its exception has an error and is not caught, the rank finalizes as before, but resigns after 2 s.

**Tried.** To resign at once would have ranks replaced that all end with an error after their work, and their status could be lost. A handler in C sees the status, but only after the program's arrays have been freed.
The first fix wrapped it only in `init`, and so missed `sys.exit(main())`. It took an exception that outlived the last frame for uncaught, and so failed a job whose handler exited with 0. A tester found both. The traceback now decides.

**Tests.** `python.Endings`.

**Cost.** `sys.exit` can no longer be pickled. A rank that exits with an error more than 2 s before the others now counts as failed, as it does in C. The latest such exception that was caught is kept, with its frames.

**What is left.** `raise SystemExit(1)`, the built-in `exit`, and a `sys.exit` that was imported by name before the package, or whose exception is caught and raised again, are not seen, outside `Checkpoint.run`. The rest is then [a deadlock of waits for words](deadlocks-that-cannot-be-known.md). `known_bug.python.RaisedSystemExit` shows it.

**What the fix broke,** as a tester of it found. It is kept, since the hang was worse.

- A `sys.exit` with an error is caught in a frame that has a `finally`, and the program then ends well by `exit(0)` or `raise SystemExit(0)`. The traceback looks like that of an uncaught one, so the rank resigns if another needs
  2 s more, and the job fails (`known_bug.python.CaughtExit`). Ending by `sys.exit(0)` avoids it.
- The frames of a caught one are kept, so a file that they left for Python to close stays unflushed until the program ends.
