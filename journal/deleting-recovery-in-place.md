# Deleting recovery in place

Until d20d084, which has the whole old design, survivors called `halyard_recover` while a replacement repeated the set-up alone and joined them.
Once [every rank starts again](restarts.md), none of that runs. This entry says what went, what stayed, and why.

## What went

| Layer | Lines removed | Added | What |
|---|--:|--:|---|
| `collective` | 2,262 | 298 | The rounds of a recovery; the numbering of like groups that were made alone; the words that a destroyed group or an ended loop left behind; the digest of the heap's layout |
| `membership`, `wire`, `detector` | 1,126 | 261 | Joiners, admissions, the barrier that told a joiner it was fenced, hosts split over two machines. The datagram's header fell from 104 bytes to 80. |
| `agent`, `link` | 566 | 123 | Acknowledged failures, and the lists of which thread had been told of which |
| `shmem` | 288 | 55 | Epochs in locks, the pairing of teams, skipped barriers, and the search of the program's imports for a call that recovers |
| The rest | 239 | 110 | |
| In all | 4,481 | 847 | |

A group's id is now a nonce that its members agree on. Its state only ever goes from usable to broken, so it needs no lock, and a halo exchange no longer counts itself in and out of its group.

## Decisions

**A member can still break a group.** A member whose own part of a call fails, as on a full disk, used to request a recovery only to end the others' waits. Resigning instead would end its other groups too, and would tell the
launcher of a crash that did not happen. So one broadcast stays, and cause 7 is now `HALYARD_CAUSE_OWN_ERROR`. `shmem_global_exit` uses it too.

**A cancelled reply fails every later quiet** of that context and rank. Telling each thread once needed a list of threads, and a system call to learn whether one had ended. The cost is in a job without restarts:
if a living rank takes over 100 ms to answer a get just as another fails, a barrier with it fails from then on. A context for each group avoids that.

**A failed quiet still copies what is unsent** ([the bug](bugs/failed-quiet-copies-gigabytes.md)). Dropping it was considered, by reading, and is no simplification. The copies are still needed for the fragments in the window and for control messages.
Dropping adds a cut into a half-sent put, the waking of threads that are queued behind it, and a check in every later operation, or a fence would be broken. On the default context it would also end the groups that have lost nobody.

**Heaps may differ in size,** since a spare may have less memory. An allocation now reduces "who has no room", where it compared the sizes. That alone would have been wrong: the allocator took the best fit, and whether the gap at the end
fits best depends on the heap's size, so two ranks could have chosen different offsets. That gap is now the last resort.

**OpenSHMEM exits for a restart** through a private call of the core library. Only the core knows whether the launchers will start the ranks again, and it has the flush with a deadline.

**`Identity` keeps its second word,** which is always 0. It is in the handshake, the status page and the launcher's messages, none of which had to change.

**A host can now start with no ranks,** when its own are guests elsewhere. Such a host is nobody's first neighbour.

## What the simulator judges now

It checked that no process acts once its replacement has been admitted. It now checks that none acts once any other takes it to have stopped, which comes earlier. The seven scenarios of replacements have given their places
to others, so each seed of the other 17 keeps its scenario.

[removed-tests](removed-tests.md) lists the tests that went.
