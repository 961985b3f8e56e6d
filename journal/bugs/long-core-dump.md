# A long core dump failed the recovery

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** K43: a rank whose dump took longer than the start-up timeout was given up.

**Cause.** The replacement started only when its predecessor had gone.

**Fix.** After a quarter of that timeout the dumping process is set aside, and its replacement starts. The launcher still waits for the dump before it exits.

**Test.** `debugging.CoreDumps`: `test_a_dump_that_outlasts_the_start_up_timeout_does_not_fail_the_recovery`.

**Cost.** The host needs memory, and ports, for both processes until the dump ends.

## The end of such a dump failed the next incarnation

**Found by** `debugging.CoreDumps`, once, when a busy machine made the dump last just over its 15 s.

**Cause.** When the process that had been set aside at last exited, its launcher announced that as the exit of its rank in the incarnation that was then running.

**Fix.** Such a process's reports and exit no longer reach the incarnation. By reading, a wrapper around it that is stopped for 2 s could still cost a restart.

**Test.** `test_nor_does_the_end_of_such_a_dump_fail_the_next_incarnation`.
