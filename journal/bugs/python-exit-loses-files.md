# A Python rank lost its open files when its finalize at exit failed

**Found by** a tester of the clients.

**How it showed.** A group finished, and left its result file for Python to close. A rank of another group had been killed. The file was empty, and exit handlers that had been registered before the package never ran.

**Cause.** An exit handler cannot set the status, so the package's ended the process with `os._exit(1)`.

**Fix.** Python now shuts down as usual, and a handler of the C library then changes the status to 1. mpi4py is told to abort where it would finalize, since that would wait for the failed rank.

**Test.** `test_a_finalize_that_fails_at_exit_loses_no_file` in `python.Exits`.

**Cost.** That handler calls `exit` again, which glibc allows. An earlier exit handler that blocks now holds the rank up, as it does after any other error.
