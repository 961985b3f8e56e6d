# A drain that crosses the end of `halyard_finalize` fails the job

**Found by** a tester of the launchers.

**Open until `d20d084`.**

**How it showed.** A host's ranks have no checkpoints, and wait in `halyard_finalize`. A drain kills them after their last message, and before their launcher knows that the job is over. Their work after the call is never done, and every other
launcher exits with 1: "lost host 1 as the job finalized". The command mostly returns 0. The window is about two network delays: 3 of 65 drains that were aimed at it on a plain network.

**Cause.** A process that has never had a checkpoint is stopped at once. Nothing orders that against the ranks' agreement to finalize.

**Test.** `known_bug.drain_as_the_job_finalizes`, with a delay of 200 ms. It may miss the window, and then passes.

**Tried.** Such ranks were left to finish, as those are that have ended a checkpoint loop. Both runs that had failed then ended with 0. But a drain 15 s before the end, which moves the ranks and harms nothing, was refused after 10 s.
That would be so for every host whose ranks wait while others work, so it was undone. Moving them after the 10 s would only shift the window. A fix needs the rank to hold back its part in the agreement while its launcher decides, which was not built.

**Removed** by [restarting every rank](../restarts.md). "Done" and "closed" are rival values of one record, and a closed incarnation runs again. `launch.DrainAsTheJobFinalizes` is the test.
