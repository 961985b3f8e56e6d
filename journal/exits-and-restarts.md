# What an exit means, and what uses a restart

## A wrapper hid a crash

`halyard run -n 2 -- sh -c './crashes | tee log'` exited with 0. The launcher saw the rank's process go, through its pidfd, but only a
parent can read an exit status.

| | |
|---|---|
| Any wrapped process that exits without finalizing has failed | A program that never finalizes would succeed bare and fail inside `time`. |
| Read the status from the pidfd | Needs Linux 6.15. |
| **The library sends its status from an `on_exit` handler** | Chosen. A process that ends without sending one has died. |

The library is now linked with `-z nodelete`, since the handler outlives `dlclose`. A wrapped process that calls `_exit(0)` without
finalizing counts as having died.

## A program that never finalizes ran twice

With `--restarts`, an exit with 0 and without finalizing was a failure. It is one if a single rank deserts, and not if all of them are
simply done. Rank 0 may go on writing results for minutes, so no delay tells the two apart. Never replacing such a rank would have been
simplest, but programs could rely on it. So it is replaced only when another rank waits for it, which that rank reports to its launcher.

## An interface that was down burned every restart

Twenty replacements failed in `halyard_init` within a second. An attempt that exits before it joins is now free, and is repeated after
0.1 s, doubling to 1 s. What ends it is the start-up timeout. If the last attempt had not even called `halyard_init`, the program is at
fault and the job ends. Otherwise the host is, and only the groups that need the rank do.

The cost is that a replacement which always crashes before `halyard_init` ends the job after 60 s, where it took a moment.

## One group's crash loop ended the others

An independent check killed one rank three times under `--restarts 2`, and the launchers ended the healthy groups too.

| | |
|---|---|
| Always give the rank up | A job of one group would lose the rank's exit status, and ranks that are outside the library would never be ended. |
| **Give it up if a rank of this launcher has made a group smaller than the job** | Chosen. Each process reports that once. A host with no such rank still ends the job. |

A second reader found two jobs that then never ended while their survivors were outside the library. One had only groups within the world, which
cannot outlive it, so those no longer count. The other was one group whose replacement hung, and whose rank was merely given up at the start-up
timeout. The launchers now tell each other whether any rank has made a smaller group, and if none has, that deadline ends the job.

## Open MPI

Its programs found no PMIx server, and each ran as a job of one. Serving PMIx would mean depending on its server library.
The launcher [has since come to do that](serving-pmix.md), and the trap below has gone.

| | |
|---|---|
| Look for `libmpi.so.40` in the program | Misses wrappers and Python, and refuses a program that only links it. |
| `OMPI_MCA_ess=^singleton`, or the name of no component | Tried with Open MPI 4.1. `MPI_Init` ignores both, and the second breaks `mpirun`. |
| **Tell a singleton to read its server's address from a file that does not exist** | Chosen. Only `MPI_Init` without `mpirun` fails, and it prints the name, which the launcher recognises. |

## One event loop or two

The launcher's loop and the agent's both wrap epoll, in about 50 lines each. They were left apart. The agent's collects events without its
lock, so it allows stale ones, and it takes 32 at a time. The launcher must not mistake a stale event for a process's exit, and after a
long stop it must read everything that has arrived before a timer judges anyone's silence.

## Further rules

- A second signal is ignored if it comes within 0.3 s of the first, as when `timeout` sends one twice.
- A launcher that leaves because nothing reads its output exits with 141, and one that asks for an index whose holder was never lost exits with 1.
- If the hosts give different numbers of restarts, the largest holds. A start that fails counts too, and from the third in a row those are up to 1 s apart.
- A rank that stays stopped is given up 1.5 s after the failure timeout.
- A longer `HALYARD_FAILURE_TIMEOUT` adds to the time in which launchers notice a lost host, and `off` adds `HALYARD_REJOIN_TIMEOUT`.
- A launcher is gone after nine tenths of its notice. If no rank saves for a move within `HALYARD_STARTUP_TIMEOUT`, all go back to their latest checkpoint.
- Two or more other hosts fetch a copy of rank 0's input, in case host 0 is lost.
- Output is forwarded in lines of up to 4 MiB.
- The launcher needs four descriptors for each rank. It raises its own soft limit, and leaves the ranks' as it was.

A launcher waits for its output to be read, but after a signal only for as long as its ranks had, or 1 s.

A wrapper cannot hide a failure. If the process that called `halyard_init` dies, or exits with an error, before it has finalized, the rank has failed
even if the wrapper exits with 0, or runs on for over 2 s (unless `HALYARD_FAILURE_TIMEOUT=off`, for a debugger). Before Linux 6.15, one that calls `_exit(0)` without finalizing can be taken to have died.

A rank's process group is killed when the rank exits, and when the launcher dies, even by `SIGKILL`. A process that the program moves
to another group is left alone, unless it is the one that called `halyard_init`.
