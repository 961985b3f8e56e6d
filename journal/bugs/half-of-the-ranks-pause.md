# A pause of half of a small job's ranks lost the checkpoint

**Found by** the outside check of the promises.

**How it showed.** A job of two ranks, with no directory, was told that its checkpoint could lose one. One was paused for over 2 s, the other had no majority, and both replacements were told that the checkpoint was lost.
The audit saw it in 3 of 5,383 short jobs, as with `tests/audit/run_ring.py short-jobs FOLDER --seed 900187`.

**Cause.** The rank that was put out did [leave its shards](evicted-process-loses-its-shards.md), but only a survivor could name the checkpoint to ask for. It also left nothing unless the program made a call within half a second.

**Fix.** If every member is a replacement, each proposes the newest checkpoint that the incarnation just before it has left. No later one can exist, since a save needs every member's vote, and a process that has handed over
hands over again before it votes. An object is recognized by its members, options and memory, and [like objects by the order in which they were made](like-objects-change-places.md). A thread of the library hands over, and so does an exit handler.
In that seed the pause comes during `halyard_finalize`, which destroyed the objects first. It now keeps their checkpoints until its barrier has ended.

**Tried.** Reporting a lower figure would have been true, but would have taken two crashes from a job of three or four ranks, which it does survive.

**Tests.** `moves.Pauses`, `checkpoint.Evicted`.
Every case of them fails against the library and launcher of `1ca4a8b`.

**Cost.** A group on several hosts that has lost every member is told so up to 0.4 s later. An evicted process is killed up to 0.1 s later.
