# A process that rejoined before the first save computed on a later state

**Found by** a model tester of 3db911ab, whose part was `core`. The script is `rejoin-before-first-save-gives-wrong-result`.

**How it showed.** The survivors were given step 0 while their memory held step 21, and ended with a wrong result.

**Cause.** A process's first loop counted on a restart from the top, and did not save its initial state.

**Fix.** With `will_rejoin` it does. If that checkpoint is lost too, `start_again_if_lost` starts again only if the memory has the digest that it had at first. That refusal has no test.

**Test.** `checkpoint.RejoinedStart`.

**Cost.** One more save at the start of such a program.
