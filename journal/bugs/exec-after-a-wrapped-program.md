# A script that ended with `exec` sometimes waited for a minute, and failed

**Found by** `launch.BeforeInit`, which failed in 8 of 300 runs of 37323776, ten at once on four cores. We first took it for the race that the test is about. But all eight were in its one script with `exec`, and after the restart.

**Cause.** In `./a; exec ./b`, a busy launcher saw `a` end, and then read its rank's reports, among them `b`'s request to join. It meant to stop there if another program had begun, and asked whether the member was still the watched process.
But `b` is the launcher's own child and needs no watching, so reading its request had made it count as that process. The launcher forgot the request, and `b` waited for `HALYARD_STARTUP_TIMEOUT`.

**Fix.** The member is compared with the process that has ended.

**Test.** `launch.LastByExec` stops the launcher while the one program ends and the other begins, and then has it yield its core. It fails without the fix. **Cost.** None.
