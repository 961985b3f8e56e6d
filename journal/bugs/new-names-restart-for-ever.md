# A job whose checkpoints get new names restarted for ever

**Found by** a model tester of 3db911ab's Python package, with `devito-job-with-an-error-restarts-for-ever`.

**How it showed.** A Devito job has an unseeded model, and fails after its run. Under `--restarts 1` it never gives up.

**Cause.** Each incarnation's run has other inputs, and so another name. Its saves count as progress, which starts the count of restarts afresh.

**Fix.** The record also counts the restarts for the program's own errors, and only a restart that takes up an earlier incarnation's checkpoint starts that count afresh. The job gives up after K + 2, and says why.
At first `SIGKILL` was left out, so such a job that the kernel always killed for its memory still restarted for ever. Now every cause but a lost host counts towards a second limit, of K + 20.
It is higher because a kill is often an accident, and a sweep that is killed between two shots resumes nothing either.

**Test.** `python.FailingAgainUnderNewNames`. `python.FailingInEveryShot` has the sweeps that must keep their restarts.

**Cost.** A sweep that skips its finished shots, and only ever fails by itself between two of them, makes the same calls. It now ends too, and needs a larger K. For that reason we first left the bug open, but a job that never ends is the worse fault.
