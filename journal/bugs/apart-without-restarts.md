# Without restarts, another group's failure stops a group that has lost nobody

**Open.** Found by model testers of 3db911ab and of its fixes (the core). It breaks Apart.

**Cause.** The first failure ends the record of such a job, and three things follow.

- The hosts refuse every later save.
- Each launcher kills its ranks after `HALYARD_GRACE`, whatever they are doing: `grace-kills-a-healthy-group`.
- A launcher exits when its ranks have gone, though it may be relaying: `relays-leave-a-healthy-group`.

**An attempt** at the last two was built. A rank told its launcher whenever a wait or a collective call had succeeded, and its grace began again. A launcher stayed while it relayed.
It passed a new test of each case, and the launcher's tests. There was no time to run the other suites, in which a survivor that steps for ever would no longer be killed.

Until then, set `HALYARD_GRACE` above the length of a group's work, or run it as tasks.
