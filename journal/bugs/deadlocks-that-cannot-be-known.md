# Deadlocks that a correct program could be in still hang

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open.** These are what remains of K67 after [standstills](longer-deadlocks.md). In each, a correct program looks the same for as long as it likes, so no check can be certain. `halyard why` shows who waits for whom.

| Some rank | A correct program that looks the same |
|---|---|
| polls, or waits with a timeout, as Python's and OpenSHMEM's waits do | It gives up after some time, and makes the missing call. |
| is in `halyard_group_create`, and each other member waits too, as when they give different lists | It takes the promised `HALYARD_TIMED_OUT`, and makes the missing call. The `NewGroup.WithDifferent*` tests do. |
| has a thread that runs, or waits for anything outside the process | That thread makes the missing call. |
| handles a signal, and has a sleeping thread or waits for a word | The handler wakes the thread, or stores to the word. |
| All ranks wait for words, and none is in a call that needs other members | They wait to be told of a failure, which ends such a wait. |

A standstill is also not found while a rank is missing, or waits in a checkpoint's call.

A creation does end, at its deadline, or [sooner if a member finalizes](creation-waits-for-finalize.md). Ending all the creations in a standstill early would fail a member that began late, and whose partner
joins it after its own timeout. Ending only the one with the first deadline would be sound, and has not been tried: a standstill takes longer to find than that deadline in a job of over 150 ranks.

**Test.** `known_bug.longer_deadlocks`, for the last row.
