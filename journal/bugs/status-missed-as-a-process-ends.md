# The launcher missed the status of a wrapped program that had just ended

**Found by** CI, in `launch.AfterFinalize`. A program in a shell script finalized and called `_exit(0)`, and the job failed with "died after finalizing".
It repeated in 2 of 2,400 such jobs, 16 at once on 8 cores. By the same cause, a kill while `exit` flushes files could pass for a success.

## Cause

The launcher reads the status of a process that is not its child from `/proc` while that is a zombie, and from its pidfd once it is reaped. There were three gaps:

- Field 35 of the stat file was taken to say that the process may be inspected. It is also 0 while the zombie is still on a core.
- While the parent reaps, the state is X and not Z, and the pidfd has no status yet.
- When the script's next program began, the launcher asked for the status before it asked whether the process had ended. This one was found by reading.

## Fix

The link `ns/pid` says whether the process may be inspected, X counts as Z does, and the launcher asks in the other order. None of 14,400 such jobs then failed.
It costs two system calls at a wrapped program's end.

## Tests

`ExitStatus.IsKnownFromTheMomentOfTheEnd` and `ExitStatus.IsKnownWhileTheParentReaps`. Both are races: without the fix they failed 3 and 8 of 48 runs, and with it none.
