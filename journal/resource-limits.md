# Starting under resource limits

## The problem

A rank's segment was a sparse file of 12 GiB, of which 4 GiB could not be changed, and it maps one for each peer on its host. So nothing started under `ulimit -v 4000000` or `-f 1000000`.
Checkpoints needed more than the 4 GiB at the same time.

## The options

| | |
|---|---|
| An arena that grows by further files | Not built. Every peer would have to map each new piece before it could write there, which puts a request on the fast path. The heap needs fixed addresses anyway. |
| Sizes that the user must set | Nothing would start without reading the manual. |
| **Defaults that shrink to fit, and can be set** | Chosen |

The sizes are written at the front of the segment, so peers need not agree on the arena's. They must agree on the heap's, so its default depends only on the limits, and not on how many ranks a host has. It stays at
8 GiB under any limit that used to work. The arena's default rose to 16 GiB; 64 would not let one process map 4,096 peers.

No default can know how many peers a rank will write to. So a peer that would leave the program under a quarter of `ulimit -v` is reached through a Unix socket instead, with one warning. The members of
`SHMEM_TEAM_SHARED` could then disagree about who is in it, so under a tight limit each PE is alone in that team.

**A wrong turn.** The warning first said "raise the limit to N". But the defaults grow with the limit, so N was never enough. It now names the sizes.

## A CPU quota

Under a quota a yield frees nothing: the spinning ranks use up the period, and the kernel stops the busy ones too. So if the quota is less than a core for each of the host's ranks, a wait goes from a 4 µs spin
straight to sleep. The tests read made-up cgroup trees.

Under a real quota of 2 cores, in a version 1 cgroup, eight ranks exchanged a 512 x 512 grid from Python, and rank 0 also computed for 0.3 ms a step. For comparison the same quota was
hidden from the library, by a mount over the cgroup's folder. These are four runs of each, in turn, on a machine whose 32 cores had a load average of about 100.

| The quota is | Steps a second | Processor time for a step, all ranks | Periods throttled in 6,000 steps |
|---|---|---|---|
| Seen | 2,467 to 2,671 | 0.68 to 0.74 ms | 15 to 18 |
| Hidden | 1,225 to 1,890 | 1.06 to 1.62 ms | 46 to 61 |

A version 2 quota has been read only from a made-up tree.

## Core files and Valgrind

The kernel fills in every hole of a shared mapping that it dumps, so `HALYARD_DUMP_HEAP` includes only the heap up to its last allocation. A core with 1 MiB allocated grew from 22 MB to 23.

Valgrind found padding in two structures that were passed to the kernel. Version 3.19 also prints five lines at each `epoll_pwait2` and `pidfd_open`, so under Valgrind the library uses its fallbacks for those.
With `--track-origins` it spends seconds on each GiB that is mapped, so the arena's default there is 1 GiB. The heap's cannot change, since often only one rank runs under Valgrind.
