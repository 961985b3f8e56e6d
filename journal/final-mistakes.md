# A detected mistake is final

**The problem.** A collective call, a creation or an exchange that one member refuses has not met the others' calls. If the program ignores the error, that member's next call meets the one that it missed, and both return
`HALYARD_OK` with another step's data. A call that is skipped does the same after one `HALYARD_MISMATCH`.

| Option | Result |
|---|---|
| Leave no trace | The first design. Every later call was shifted. |
| Work out whether the next call is a repeat | Built, in about 700 lines: counts by kind on every round, a history of refused creations by tag, thread and variable, and digests of the outgoing cells, read through the kernel. Three wrong answers were left, and their pages proved that no inference could remove them: [a skipped call](bugs/left-out-collective.md), [a creation](bugs/refused-creation.md), [an exchange](bugs/refused-exchange.md). |
| Break the object for good | Chosen. Each of those proofs assumed that a repeat must succeed. That was our own promise, and only a program with a bug can use it. |

## Telling the others

| Way | |
|---|---|
| The refused call enters the round, marked as refused | It would wait for ever if nobody else is making that call. |
| Break the group everywhere at once | A slower member's *earlier* call would fail or not by timing. It is used only where there is no definite next call: two threads in one group, a start with a bad handle, and a round that must be given up. |
| Publish the first round that the member will not enter | Chosen for collective calls. A member that has waited 1 s in that round or a later one fails. A call that succeeds pays for two loads. |
| The halo's notice of departure | Chosen for exchanges. It already said "I start no more after this many". It now carries the rank at fault, and each neighbour passes it on as it fails. The group stays whole. |

## What breaks nothing

- A refused `halyard_free` or destruction names its block or object, so no later call can pass for it. Programs also destroy null handles as they clean up.
- A creation whose members met, and found that their edges or fields differ, has failed at all of them. Nobody is behind.

## What it cost

We had relied on the old rule ourselves. OpenSHMEM's start-up tried a registration to learn whether the executables differ, and `shmem_align` left a bad alignment to the core. Both now look first.
Tests that made many bad calls in one job need a new group or job for each.

## When the other members learn of a mistake

| The mistake | What it breaks | The other members learn of it |
|---|---|---|
| Members make different collective calls, or give different arguments | The group | in that call |
| A collective call is refused, as is a halo object's creation or a grid's commit | The group | after about 1 s in that call |
| A start or a wait is refused, or neighbours list different fields | The grid or halo object | in that exchange if they are neighbours, and one exchange later for each block between |
| A group's creation is refused, or a collective call or a start has a handle that names nothing | All the process's groups. Except after a start, it can make no more. | within about 1 s in any call that needs it |

The heap's calls are collective calls on `HALYARD_WORLD`. A broken group's grids and waits may fail too. It can still be destroyed, and `halyard_finalize` still works.
A full heap breaks nothing, and nor does a refused `halyard_free` or destruction.

## Mistakes that would hang

A call returns `HALYARD_MISMATCH` when it is certain that it can never end.

| The call | The other rank | After about |
|---|---|---|
| A collective call | A member has destroyed the group, or is in `halyard_finalize` | 1 to 2 s, or 4 s if it has destroyed over 128 groups since |
| `halyard_group_create`, when it is called again after `HALYARD_TIMED_OUT` | A member is in `halyard_finalize`. The first call times out as soon. | 3 s |
| A checkpoint's step, save or wait | A member that it waits for is in `halyard_finalize` | 1 to 2 s |
| A halo object's wait | A neighbour has destroyed the object, or is in `halyard_finalize` | at once |
| A wait with no timeout | Every other rank that it depends on is in `halyard_finalize` | 2.5 s |
| A collective call or a halo object's wait | One that it needs is in another of these, which needs the caller | 10 s, or `HALYARD_STARTUP_TIMEOUT` if that is less |
| The same | Every thread of the job is waiting for another | as above, and a third of a second for each rank |

The last two leave the group broken. Another thread could make a missing call, so the two rows before the last need processes with one thread, unless a wait lists only other ranks.
The last allows for idle threads, such as OpenMP's, but not for polls, timeouts or signal handlers. It ends a wait for a word only by breaking its group.
With `HALYARD_FAILURE_TIMEOUT=off`, the second row and the last three are left for [a debugger](../docs/inspecting.md#using-a-debugger) to show.
