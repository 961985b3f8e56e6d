# Root's `halyard drain` wrote to a file that another user chose

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `drain-writes-any-file`: a user posed as a launcher, and named as its pipe an `O_PATH` descriptor of root's file. The command overwrote four bytes of it.

**Cause.** It opened `/proc/PID/fd/N` for writing on that user's word. It also mapped a mailbox that could shrink, and read its size twice.

**Fix.** `base/foreign_files.h` pins the file with `O_PATH`, checks what it is, and only then opens it. It accepts a sealed file in memory, or an unnamed pipe of the mailbox's owner. Everything that opens
another process's descriptor for a tool goes through it. A check by name before the open was rejected: the user can swap the descriptor in between.

**Test.** `inspect.Forgeries`: `test_drain_writes_to_nothing_but_a_pipe`.

**Cost.** Four more system calls for each file that is opened.
