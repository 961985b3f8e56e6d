# A lost step's write became part of a replacement's initial state

**Found by** a tester of the fixes. No fix had caused it.

**It then stayed open** in part: where the group that has recovered is the world.

**How it showed.** Two threads each ran a loop on a group of their own, with the same members. A rank crashed before the second loop's first save. Its replacement's first thread recovered at once, and the second took 3 s to come to its loop.
Meanwhile a survivor that was still in that loop's body added to the replacement's kept tally. The loop went back to its start, and the tally ended as 5 for 4, with status 0.

**Cause.** Writes reach a replacement once any group has recovered with it, and its initial state was its own memory as it stood [at its first call](first-call-wipes-a-put.md).

**Fix.** If the state is symmetric, and two members are also in another group that the program has made, the members share their initial states [as later loops do](later-loop-starts-wrong.md). A replacement then gets its predecessor's.

**Test.** `test_nor_if_it_lands_before_the_replacements_first_call` in `checkpoint.SymmetricState`. It failed in 10 of 10 runs without the fix.

**Cost.** With `--restarts`, such a loop's first call takes as long as one save in memory, and as much memory, even if the loop never saves. So one that ran with a small `HALYARD_ARENA_SIZE` may now be told to raise it. The restore's summary has one more word.

**What is left.** The loop is on another group, and the program recovers the world while a member is still in the body: `checkpoint.write_before_a_replacements_loop`.
By reading, the same holds if the other group is made only after the loop has begun, or if the initial state's shards have not landed or are lost.

**An attempt that was narrowed.** Every loop with symmetric state shared its start. That cured the first case too, and no test that was run failed. But three ranks with 256 MiB of untouched state each
then had 1,030 MiB resident after the first call, not 262, and it took 1.7 s, not 0.3. Counting the world as another group would put that cost on every survey that gives each shot a group, and was not tested with those programs.

**To avoid it,** save once before the first write to a peer, and wait for that save.

**What removed it.** Every rank now starts again from the top, and no write crosses from one incarnation to the next ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.SymmetricState`.
