# A program whose members could never meet at a save got only warnings

**Found by** a model that read the manual of 3db911ab, which admitted it. There is no script.

**How it showed.** With symmetric memory in the state, and a member that needs another's next step, every call of `halyard_checkpoint_step` succeeded and nothing was ever saved.

**Cause.** [A save that misses its barrier](snapshot-mixes-steps.md) is skipped, and only `halyard_checkpoint_wait` said so by its status.

**Fix.** The third try in vain in a row is a failed save, which every member is given as `HALYARD_TIMED_OUT`. As after any failed save, a program may go on.
No right snapshot of such a program exists, so it cannot be saved instead. Earlier tries only warn, since members that are merely far apart meet once the patience has doubled.

A model tester of that fix showed, in `slow-member-fails-a-right-programs-saves`, that it failed a right program: a timed wait gives a save up after 1, 2 and 4 s, and a member was 5 s late.
So that try must also have met a standstill of the job, or have lasted for `HALYARD_STARTUP_TIMEOUT`. A program that never meets, and polls by timed waits, now gets its error after about 12 minutes.

**Test.** `checkpoint.NeverMeeting`.

**Cost.** Such a program used to run to its end if nothing failed. One that ends before its third try still does, with warnings.
