# `fg` wakes ranks that the job has given up

**Open.** A model found it, testing 4b7de4a9. No fix has been tried.

**How it shows.** Ctrl-Z (SIGTSTP) to one launcher of three, and `fg` after the job has gone on with a spare. The old rank appends 1 or 2 lines to the result, 2 s after the new one began.

**How often.** 2 of 3 tries, so the script makes up to five; CONTROL=1 (SIGSTOP and a cut) passes. 0.3.0 has it too (1 of 1).

**Cause (read).** Launcher::suspend sends SIGCONT whatever has become of the lease, and the guard spares the stopped ranks as watched. With several hosts, give them the lease's end as their deadline first, and after it kill rather than continue them.

**Test.** [`fg-continues-ranks-that-were-given-up`](../../tests/open/shapes/fg-continues-ranks-that-were-given-up.py), which is expected to fail.
