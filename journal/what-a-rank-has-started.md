# Finding all that a rank has started

A program under `timeout` has a process group of its own, and [outlived a restart](bugs/ranks-in-other-process-groups.md). Only the chosen way was built, and none was timed.

| | |
|---|---|
| A control group for each rank | Exact, but few users may make one. |
| A session for each rank | `setsid` still escapes. The rank loses its terminal, and the kernel may schedule each session as a group. |
| `/proc/PID/task/TID/children` | The first guess. The kernel at hand was built without it. |
| The launcher adopts orphans | It does not say whose they are, and the guard cannot use it once the launcher has died. An orphan would also take itself for an unwrapped rank. |
| A mark in the environment | To read a stranger's environment can wait on its memory, and so on its disk. |
| **Read every process's parent and group** | Chosen. An orphan is known by the rank's socket to the launcher, if it still has that. |

One reading serves a whole pass of the launcher's loop, so killing thousands of ranks is not quadratic. A process that makes a new group between the reading and the kill is found when its rank is reaped.

A rank that exits by itself may mean to leave a daemon, such as ssh's master connection, so then only its own group is killed. Signals that can be caught do not go to the whole family,
since a launcher inside a rank passes them on itself.
