# Without restarts, another group's failure stops a group that has lost nobody

**Open.** Found by model testers of 3db911ab and of its fixes (the core). It breaks Apart.

**Cause.** The first failure ends the record of such a job, so the hosts refuse every later save.

**Test.** `known_bug.saves_without_restarts`.

**An attempt at the saves** is in [a patch](../trials/saves-after-a-failure.patch). After a rank's exit, the record put off its ending while every host was heard and some rank kept checkpoints in a smaller group.
In one run on three hosts, a group then saved for 500 more steps. It was not kept. It does not cover a lost host, and after a failure a finished loop's checkpoint is never freed, so a group that runs many would fill the memory.
