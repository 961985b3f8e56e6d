# An uncaught Python exception hung the job, if another thread of that rank was waiting

**Found by** a tester of the clients.

**How it showed.** Each rank had an ordinary thread in `halyard.wait`, and one's main thread raised. Its traceback was printed, and the others waited for it for ever.

**Cause.** The rank resigned in an exit handler, and Python joins the program's threads before it runs those.

**Fix.** The package wraps `threading._shutdown`, which does the joining, and resigns first. That ends the other thread's wait too.

**Tried.** A program may replace `sys.excepthook`, which does not see `SystemExit` either. A function given to `threading._register_atexit` runs after the joining of a thread pool that was imported later.

**Test.** `python.Endings`.

**Cost.** The name is private to CPython. Without it the package behaves as before.
