# Deadlocks that a correct program could be in still hang

**Found by** the developers, who had listed it by `1ca4a8b`.

**Closed** as [a stated limit](../../docs/semantics.md#conditions), and its test is gone: a program's own deadlock breaks no promise. These are what remains of K67 after [standstills](longer-deadlocks.md). In each, a correct program looks the same for as long as it likes, so no check can be certain. `halyard why` shows who waits for whom.

| Some rank | A correct program that looks the same |
|---|---|
| polls, or waits with a timeout, as Python's and OpenSHMEM's waits do | It gives up after some time, and makes the missing call. |
| has a thread that runs, or waits for anything outside the process | That thread makes the missing call. |
| handles a signal, and has a sleeping thread or waits for a word | The handler wakes the thread, or stores to the word. |
| All ranks wait for words, and none is in a call that needs other members | They wait to be told of a failure, which ends such a wait. |

A standstill is also not found while a rank is missing, or waits in a checkpoint's call.

A creation does end: at its deadline, [if a member finalizes](creation-waits-for-finalize.md), or [in a standstill](creation-waits-out-a-standstill.md).
