# Starting 4,096 processes, and leaving none behind

**The problem.** The launcher holds four descriptors for each rank: two streams, its own socket and PMI's. `fork`, `vfork` and `posix_spawn`
all copy the whole table and then close it again, so starting N ranks costs N². A fifth descriptor, a pidfd, would pass the usual hard limit
of 20,000 at this size; a parent needs none, since its child's pid stays its own until it is reaped.

**What we do.** `clone` with the memory and the table both shared. The child calls `close_range` with `CLOSE_RANGE_UNSHARE`, which copies only
the descriptors that stay open, and the launcher keeps its own ends above those. A helper process that spawns from a small table would do
as well, but the ranks would not be the launcher's children, which is where people and tools look for them.

**A wrong guess.** Waiting for each exec in turn, as `vfork` does, looked fast enough, and was on a quiet machine. On a busy one each child
waits its turn for a core. Starting 24 at a time hides that. One run each, on 32 shared cores:

| Seconds from start to exit | Load average | 216 of `true` | 4,096 of `true` | 4,096 that swap endpoints |
|---|---|---|---|---|
| One at a time | quiet | | 2.3 | |
| One at a time | 96 | 0.83 | 13.6 | 20.9 |
| 24 at a time | 48 | 0.16 | 2.3 | 5.3 |

The loads differ, so the table overstates the gain by an unknown amount.

**Nothing left behind.** `PR_SET_PDEATHSIG` kills the ranks when the launcher is killed, but not the children of a rank that is a script. So
each rank leads a process group, and a small process (`OrphanKiller`) kills the groups when its pipe from the launcher closes. The price is that rank 0 cannot
read the terminal, so the launcher relays it.

**A wrapper's exit is not the rank's.** A replacement needs no majority if its predecessor was seen to exit, so that must be true of the
process that joined, and not of the shell around it. A process whose parent is not the launcher sends a pidfd of itself along with its endpoint.

**Output** is written by a thread of its own. Otherwise `halyard run ... | less` would stop the launcher from replacing a rank.
