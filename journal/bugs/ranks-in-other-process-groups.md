# A program in another process group outlived its rank

**Found by** a model tester of 3db911ab, whose part was the launcher. Scripts: `old-rank-0-under-timeout-eats-the-input`, `wrapped-rank-gets-no-grace-at-sigterm`.

**How it showed.** Under `timeout`, an old rank 0 that had yet to join outlived a restart, and read the input away from the new one. A program inside a script was killed 10 ms after `SIGTERM`, and one under `timeout` never got that signal.

**Cause.** Signals went only to the rank's own process group. When the script died of one, the launcher killed what it had left.

**Fix.** A kill now reaches [all that the rank has started](../what-a-rank-has-started.md), and other signals reach the joined process's group too. That process has its grace if its wrapper ends first. Each rank 0 also has its own offset in the input.

**Test.** `launch.Families` and `launch.SameInput`.

**Cost.** One reading of `/proc` in each pass of the launcher's loop in which a rank is killed, or a script fails.
