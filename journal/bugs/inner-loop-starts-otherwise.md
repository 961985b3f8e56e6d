# After a restart, an inner loop began from another state

**How it showed.** A shot's short forward loop starts from random noise, and its long backward loop correlates with the result. A rank was killed in the second. The forward loop ran again from new noise,
and the backward loop went on from its checkpoint: 3 for 4, with status 0. Version 0.2 gave 4, and its header promises that every later loop saves its initial state. A program that skips its preparation once the loop has begun relies on the same words.

**Cause.** [To make shots cheap](../cheap-shots.md), no inner loop saved its initial state. That took for granted that the step around it repeats itself, which no rule asks of a program.

**Fix.** Only a loop that is marked empty or repeatable is spared. `Shots.steps` and the migration mark theirs. Any other inner loop costs what it did in 0.2.

| Other option | Why not |
|---|---|
| Keep a digest of the start, and refuse another | It must be saved too, which is most of the wait for a small state. And a right program would be refused. |
| Save the earlier loops' starts when a later one first saves | They have been overwritten, unless each is copied, which is the rest of the cost. |

**Test.** `python.InnerStart`, which passes with 0.2 and failed before the fix.
