# Where the library waits, and what ends each wait

A verdict on a rank that the wait involves ends each of these, as does this process's own eviction. The table has what else does. "The job's end" is the first verdict that
a rank has left. The checks that begin after 1 s are in `collective/long_wait.h`.

| Where | For what | What else ends it |
|---|---|---|
| `api/wait.cc`, on a group | A word | Its timeout; a member in `halyard_recover`; all other members in `halyard_finalize`, in a process with one thread |
| `api/wait.cc`, with a list | A word | Its timeout; a listed rank in `halyard_recover`; all listed ranks in `halyard_finalize` |
| `collective/tree_channels.cc` | The children, then the parent | Any other call on the group; a member that recovers, finalizes or has destroyed it; a deadlock of two calls; a standstill |
| `collective/channel.cc` | A slot of a stream | Every member is in the same call by then, and one that fails alone breaks the group |
| `collective/control_exchange.cc`, making a group | The first all-reduce | The start-up timeout at any member. The later rounds need only members that are in the call. |
| The same, making a halo object | Addresses | As for a stream |
| `collective/incarnations.cc` | A replacement | The start-up timeout; the launchers giving the rank up; a broken parent; the job's end |
| `collective/recover.cc` | Acknowledgements | The job's end |
| `collective/recover.cc` | The other members | A higher round; a broken parent; a member that finalizes or has destroyed the group; a deadlock of two calls; a standstill; the job's end |
| `collective/group.cc` | Other threads to leave a broken group | Their waits are those above, and the group is broken |
| `collective/finalize_barrier.cc` | Acknowledgements, and every rank | The job's end; the launchers' word of it; a replacement that does not come. A rank that is still working is waited for without limit, by design. |
| The same, after a rank is lost for good | The members of intact groups | Their entering `halyard_finalize`, on whichever groups they have |
| `halo/halo.cc` | Strips | A broken group; a neighbour that finalizes or destroys the object; a deadlock with a collective call; a standstill |
| `agent/routes.cc` | A connection or a mapping | Its deadline |
| `agent/frame_sender.cc`, `agent/completion.cc` | The window, a reply, acknowledgements | A living peer answers without making a call, and a stall leads to a verdict |
| `agent/transfers.cc` | The verdict on a local peer that has closed its guard | That verdict |
| `checkpoint/session/session.cc` | Shards, polls and the threads that move them | A broken group, which any member's error causes; a poll that shows members out of step |
| `checkpoint/drain.cc` | The leavers to be stopped | Their verdicts, or the move being called off |
| `detector/failure_detector.cc`, `bootstrap/` | Joining, and the launcher's answers | The start-up timeout |
| `detector/failure_detector.cc` | The leave messages to be acknowledged | 1 s |

## What has no answer

These are deadlocks of the program's own, in which no rank has failed. `halyard why` shows them. They hang only where [a correct program could look the same](bugs/deadlocks-that-cannot-be-known.md).

A wait that has nothing to check must not be cut into slices. Between two slices another thread can take over the event loop, which made `MissedRecovery.AQuietStillFails`
hang now and then: it freezes that thread.
