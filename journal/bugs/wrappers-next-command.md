# A wrapper's next command was let in as the replacement of its first

**Found by** a tester of the operator's tools.

**How it showed.** Under `sh -c './app 1; ./app 1000'`, one rank's first program was killed. Its second joined the first job, restored that checkpoint, and saved steps made with the wrong argument: 40260 for 300, with status 0.
With a `HALYARD_JOB_NAME` for each, the rank was given up instead.

**Cause.** The launcher leaves a wrapper half a second after its member has failed, and admitted whatever called `halyard_init` meanwhile.

**Fix.** In a job that replaces ranks, such a wrapper is killed as soon as another of its programs asks to join, and the rank is replaced as usual.

A tester of this fix found the same after an exit with status 0 in the middle of a loop, as by a Fortran `STOP`. So it also goes for a member that has left checkpoint objects without finalizing.
One that had none cannot be told from a program that never finalizes, and its next command [is a replacement that skips a job](replacement-in-a-later-job.md).

**Test.** `test_nor_is_the_next_command_after_one_that_left_its_checkpoints_with_status_0`, and `test_a_wrappers_next_command_is_not_taken_for_the_replacement`, in `launch.Restarting`.

**Cost.** None.
