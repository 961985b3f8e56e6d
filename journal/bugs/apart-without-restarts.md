# Without restarts, another group's failure stops a group that has lost nobody

**Open.** Found by model testers of 3db911ab and of its fixes (the core). It breaks Apart.

**Cause.** The first failure ends the record of such a job, and three things follow.

- The hosts refuse every later save.
- Each launcher kills its ranks after `HALYARD_GRACE`, whatever they are doing: `grace-kills-a-healthy-group`.
- A launcher exits when its ranks have gone, though it may be relaying: `relays-leave-a-healthy-group`.

**An attempt** at the last two was built. A rank told its launcher whenever a wait or a collective call had succeeded, and its grace began again. A launcher stayed while it relayed.
It passed a new test of each case, and the launcher's tests. There was no time to run the other suites, in which a survivor that steps for ever would no longer be killed.

**An attempt at the saves** was built on that. After a rank's exit, the record put off its ending while every host was heard and some rank kept checkpoints in a smaller group.
In one run on three hosts, a group then saved for 500 more steps. It was not kept. It does not cover a lost host, and after a failure a finished loop's checkpoint is never freed, so a group that runs many would fill the memory.

Until then, set `HALYARD_GRACE` above the length of a group's work, or run it as tasks.
