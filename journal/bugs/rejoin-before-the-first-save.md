# A process that rejoined before the first save computed on a later state

**Found by** a model tester of 3db911ab, whose part was `core`. The script is `rejoin-before-first-save-gives-wrong-result`.

**How it showed.** The survivors were given step 0 while their memory held step 21, and ended with a wrong result.

**Cause.** A process's first loop counted on a restart from the top, and did not save its initial state.

**Fix.** With `will_rejoin` it does.

Model testers of that fix, whose parts were the core and the clients, found three more wrong results:

| Script | Cause | Fix |
|---|---|---|
| `rejoin-after-destroy-gives-wrong-result`, `failed-initial-save-gives-wrong-result` | The saved initial state had been freed, or its save had failed | A process that has run a loop starts it again only if the memory has the digests that it had at first |
| `earlier-jobs-initial-state-replaces-the-new-one` | A new job restored the initial state of an earlier job's input | A first loop takes a saved initial state only if some member has already run that loop. Otherwise it saves its own. |

**Test.** `checkpoint.RejoinedStart`.

**Cost.** One more save, and a digest of the state, at the start of such a program.
