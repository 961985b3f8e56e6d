# After a rejoin, a finished loop was repeated on a later loop's state

**Found by** a model tester of the fixes to 3db911ab, whose part was the core. The script is `rejoin-repeats-a-finished-loop-on-a-later-loops-state`.

**How it showed.** One loop read a model, and the next updated it. With `will_rejoin`, one kill gave a wrong result with status 0.

**Cause.** A restart repeats a finished loop from its last save. A survivor did so with the model as the later loop had left it.

**Fix.** A process that has finished one loop, and then restored another object, does not rejoin. `halyard_rejoin` ends it with status 75, and it starts from the top, where the set-up makes the model anew.

**Tried first.** A check, which compared digests of the finished loop's state and failed the later loop. It was wrong in three ways:

| Case | What happened |
|---|---|
| The repeated steps changed only a file, or a replaced rank's state | A wrong result with status 0 |
| The finished loop kept a timer | A right program was refused |
| Linux before 5.14, in the script `old-kernel-disarms-the-rejoin-check` | The check asked `MADV_POPULATE_READ` whether the memory was still mapped, and took the refusal for "no". A wrong result with status 0. |

A save at a loop's end was rejected, since the body may change the state after its last step, and would do so twice. So was putting the model back, since that memory may have been freed.

**Test.** `checkpoint.RejoinedLoops`.

**Cost.** A program of several loops, inner ones included, repeats its set-up as if it had not set `will_rejoin`. The digests at each loop's end and a vote in each restore have gone.
