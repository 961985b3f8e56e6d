# `halyard check` called a true report of a failed start false

**Found by** the project's own tests.

**How it showed.** `faults.second_faults` failed under the thread sanitizer: "nothing had happened to rank 1 (incarnation 4, on host -1)", during a storm of kills on its host.

**Cause.** The rank was killed inside `halyard_init`, late enough for another's `halyard_init` to name it. That other has no job yet, and cannot ask for the host.
The judge compared the fault's hosts with none.

**Fix.** It takes the host from those logs of the rank that may be that process's. The fault must still fall between the log's start and the report.

**Test.** `JudgeFailures.FindsTheHostOfAProcessThatAFailedStartNames`.

**Cost.** None.
