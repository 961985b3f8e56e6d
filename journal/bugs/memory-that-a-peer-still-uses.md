# Cleaning up after a failure gave a slower member zeros, or stale strips

**Found by** a model tester of 3db911ab, whose part was `core`, with `gather-succeeds-with-zeros`, `write-npy-replaces-good-file-with-zeros`, `refetched-strip-is-zeros` and `late-ring-writes-corrupt-a-new-group`.

**How it showed.** One rank crashed, and the others destroyed their objects. A gather, or a halo's wait, at a slower member returned `HALYARD_OK` with zeros. The late writes of a failed broadcast landed in a new group's inbox.

**Cause.** The arena guarded only against late *writes*, and wiped a block even while it kept its addresses out of use. A read checked only its target, and not the group.

**Fix.** Every block of the arena, and what now frees it:

| Block | Peers | After a success | After a failure |
|---|---|---|---|
| A group's channels | write | The partners' closing notices | The same, or their fencing |
| Its outgoing message | never see it | At once | At once |
| Its ring | write | At once, since each call ends settled | Never used again. That now counts from before the call's opening round, which another member may have passed. |
| A halo object | write inboxes, read outboxes | The round that destroys it | The notices or fencing. It is no longer wiped meanwhile. |
| A grid's room for whole fields | read | The readers' receipts | Left as it is until those readers are out of the job |
| All, as a process leaves | | | Not wiped |

Both readers of library memory go through `Group::read_from`, which looks at the group after the read. That check alone would not do: the news of a failure can reach the reader after the owner has acted on it.

**Tests.** `collective.LentMemory*`, and `Ring.IsNotUsedAgainAfterALongCallHasFailedInItsOpeningRound`. The gather's, two of the four strips' and the ring's failed without the fix.

**Cost.** Two loads for each piece of 256 KiB, and nothing in an exchange. A destroyed group's pages are freed at the next allocation after its notices, and not at once. A failed gather keeps up to 1 MiB.
