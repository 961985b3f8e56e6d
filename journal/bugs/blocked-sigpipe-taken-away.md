# A send took away a SIGPIPE that the program had blocked

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** By reading (K51). `sendfile` cannot be told not to raise `SIGPIPE`, so after a short one the library consumed that signal, whoever had raised it.

**Fix.** While the program has one blocked and pending, `sendfile` is not used, and the bytes go by an ordinary send. A thread that has the signal blocked, as the
background thread does, pays one more system call for each staged fragment.

**Test.** `StagingBuffers.LeaveTheProgramASignalThatItHadBlocked`.
