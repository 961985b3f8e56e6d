# A notice was forgotten when the program's next job began

**Found by** a tester of the fixes.

**How it showed.** A host got SIGTERM half a second before a program's first job finalized. It ran the second job for as long as that lasted, and never moved its ranks.

**Cause.** The end of a job called the move off, and the notice's deadline was kept only until another job began.

**Fix.** The move begins again in the next job. If that job's ranks cannot move, the host ends at the deadline.

**Test.** `moves.NoticeBetweenJobs`.

**Cost.** None.
