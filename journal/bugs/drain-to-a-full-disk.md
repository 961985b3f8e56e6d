# A drain to a spare whose disk was full lost a group's only files

**Found by** a tester of operations.

**How it showed.** A group on one host had a local directory, and was drained to a spare whose disk was full or read-only. The replacement restored, and its write failed. The drained launcher and `halyard drain` exited with 0 all the same.
The next replacement got `HALYARD_NO_CHECKPOINT`, and a later job without the retired machine began that group at step 0 (P77, P117).

**Cause.** A replacement's first save released what its predecessor had left, even if that save was only in memory. So did its finalizing, which is what a program does on the error.

**Fix.** A replacement that has restored from local disks releases nothing until a save of its own is in the directory. After a failed write it tells its launcher so, and its finalizing then releases nothing either.
The drained launcher stays and serves the files, and the command does not return.

**Tests.** `checkpoint.DrainToAFullDisk`, both of whose cases failed without the fix. In one, a further replacement restores the same step, and the drain ends once the disk has room. In the other the job fails, and so does the command.

**Cost.** Until a write succeeds, such a drain lasts as long as the job does, even if the group has been given up. Only the program's error says why. A notice waits out its 25 s. A rank has one more kind of report for its launcher.
The spare's disk is not tried before the move, so a program that exits on the error still uses up its restarts there.
