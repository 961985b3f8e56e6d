# Votes were dropped, or left with hosts that had gone

**Found by** model testers of 3db911ab, whose parts were the launcher and the tasks.

**How it showed.** `one-crash-during-a-drain-ends-the-job`: one lost host ended a job with two spares. `finished-hosts-lost-in-turn-end-the-job` and `pool-dies-of-hosts-lost-one-at-a-time`: so did hosts that were lost many seconds apart.

**Cause.** A leaver lost its vote when its drain was accepted, and spares only made an even number odd. A lost host whose ranks had finished stayed a keeper.

**Fix.** Spares make the keepers up to the number of hosts. With no spare, a leaver votes until the job needs nothing else of it, but hosts with notice are never needed for a majority. A finished host that falls silent loses its vote.
A leader that leaves now steps down later. That showed that a new leader could let a leaver go before it had heard from it, so that nobody told it. It now waits for its call.

**Test.** `record_rules`: `Votes.*`.
