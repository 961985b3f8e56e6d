# A wrapper held up a job whose rank had failed

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** With no `--restarts`, a rank died inside a wrapper that then ran on, and nothing ended the job until the wrapper exited (P97, P98). And K33: a replacement that was stopped inside a wrapper,
before it had joined, held the job until the start-up deadline.

**Cause.** The launcher acted only on its own child's exits and stops.

**Fix.** A wrapper has 2 s to exit after its member has failed, so that its status is used if it gives one. Then the job ends, and the wrapper has `HALYARD_GRACE` like any rank. While a wrapped replacement joins, the launcher looks
four times a second whether it is stopped.

**Test.** `launch.Wrapped`.

**Cost.** A wrapper that works for longer than that after a crash, as a profiler may, needs a longer `HALYARD_GRACE`. With `HALYARD_FAILURE_TIMEOUT=off` it is left alone.
