# A drain succeeded though nothing had been handed over

**Found by** a model that tested 37323776 from outside, in two forms. `halyard drain N && wipe` then destroyed the only copy of a checkpoint.

**The cause of both.** The command took any departure that was not a loss for success. The guards that hold a drained host back were the only proof, and each could be switched off.

| Script | How the guards went | Fix | Test |
|---|---|---|---|
| `drain-succeeds-when-a-notice-cuts-it-short` | A `SIGTERM` turns the drain into a notice, which cannot wait for full disks | The entry that lets such a host go also fails its drains, if a checkpoint has not reached the disks, a file or a done task could not be handed on, or no host stays | `moves.DrainsAndNotices` |
| `drain-succeeds-when-its-host-is-lost-with-the-leader` | The new leader had no report from the host, and took that for "it has no files" | A drained host that this leader has never heard can only be lost | `Leavers.ADrainedHostThatTheLeaderHasNeverHeardIsLost` |

Failing every drain that meets a notice would be simpler. But a scheduler often sends both, and `moves.DrainsThatAreCutShort` rightly demands success where all has been handed over.

**What is left.** A host with notice does not wait for the others' new receipts, which they write a moment later. If the whole job dies in that moment, the next asks for that machine. **Cost.** None.
