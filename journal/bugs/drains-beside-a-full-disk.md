# While one member's disk was full, drains took away the files of a group on several hosts

**Found by** a tester of the operator's tools.

**How it showed.** A group on two hosts had local directories, and went on after `HALYARD_NO_RESOURCES`. One host was drained to a spare with a full disk, and then the other to a good one. Both commands succeeded, and a later job
on the new machines began at step 0 (P88, P91, P153, P156).

**Cause.** A failed write at one member removes that save's file at all of them, so no new machine had a file. The replacement restored from memory, and its first save, in memory alone, released the drained machine.
[The earlier fix](drain-to-a-full-disk.md) covered only a replacement that had restored from the directory.

**Fix.** While a group's writes to local disks fail, its ranks tell their launchers that it depends on their machines. A replacement that restores a checkpoint which is not in the directory releases nothing until a save of its own is.

**Test.** `moves.DrainsBesideAFullDisk`, which failed without the fix.

**Cost.** Such a drain moves the ranks as before, but returns only when a write has succeeded, which may be never. A notice waits out its 25 s. If the writes begin to fail only with the drain's own save, or within 0.1 s before the command,
the drain still returns after `HALYARD_STARTUP_TIMEOUT`.

**Not done.** Refusing the drain would also have refused that of the machine with the full disk, which is the cure.
