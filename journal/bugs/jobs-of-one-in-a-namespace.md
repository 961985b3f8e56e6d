# In a new namespace each rank was a job of one

**Found by** a model tester of 3db911ab, whose part was resumption. Scripts: `wrapper-makes-jobs-of-one`.

**How it showed.** A wrapper cleared the environment, closed the descriptors and made a namespace of process ids. Four processes were each rank 0 of 1, and the status was 0.

**Cause.** Such a process cannot see the launcher among its ancestors.

**Fix.** It still writes to the launcher's pipes. The launcher marks those by their mode, and a process that starts alone answers in the same way. Failing every job in which no rank joins would have broken `halyard run -- hostname`.
A wrapper that also replaces both streams, or changes the user, leaves nothing to tell the two apart, and [stays a limit](unknown-launcher-makes-jobs-of-one.md).

**Test.** `launch.Families`.

**Cost.** Six system calls for each start of a rank.
