# Finding all that a rank has started

A program under `timeout` has a process group of its own, and [outlived a restart](bugs/ranks-in-other-process-groups.md). Only the last two ways were built, and none was timed.

| | |
|---|---|
| A control group for each rank | Exact, but few users may make one. |
| A session for each rank | `setsid` still escapes. The rank loses its terminal, and the kernel may schedule each session as a group. |
| `/proc/PID/task/TID/children` | The first guess. The kernel at hand was built without it. |
| The launcher adopts orphans | It does not say whose they are, and the guard cannot use it once the launcher has died. An orphan would also take itself for an unwrapped rank. |
| A mark in the environment | To read a stranger's environment can wait on its memory, and so on its disk. |
| Read every process's parent and group | Built first. An orphan was known by the rank's socket, so [helpers escaped](bugs/helper-outlives-its-rank.md), and it killed groups that were not the rank's. |
| **A mark in a resource limit** | Chosen. Linux does not enforce `RLIMIT_LOCKS`, but passes it through `fork`, `exec` and `setsid`, and one call reads it without touching the process's memory. |

One reading serves a whole pass of the launcher's loop, so killing thousands of ranks is not quadratic. A process that makes a new group between the reading and the kill is found when its rank is reaped.

A rank that succeeds may mean to leave a daemon, such as ssh's master connection, so then only its own group is killed. Signals that can be caught do not go to the whole family,
since a launcher inside a rank passes them on itself.
