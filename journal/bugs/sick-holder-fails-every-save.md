# One host with a stalled disk or a bad link failed every save

**Found by** model testers of 3db911ab, on the store and on tasks: `stalled-disk-hangs-the-job`, `one-stalled-disk-fails-every-task` and `one-host-that-loses-large-packets-fails-every-task`.
A job restarted on the stalled disk and hung, with a spare free. A pool gave up the tasks of its healthy hosts.

**Cause.** A host stayed a holder for as long as the keepers heard its launcher. A rank waited for its store's thread with no deadline, and that thread waited for the disk.

**Fix.** A store names the holders that have taken nothing for a third of `HALYARD_STARTUP_TIMEOUT`. A sixth later the leader calls one host sick: the one with a part in the most complaints.
A sick host holds no shards, and gives up ranks that wait for it. It is tried again after two timeouts, then four, and so on.
The launcher's loop also watches its own store's thread. If that has made no step for a whole timeout, ranks that wait for it restart elsewhere, or the job ends with that reason.

Only a minority of the keepers can be sick. Their disks do not learn that the work has gone on, so more of them could later resume an old step.
Writing such a host off as lost would have been less code, but it would join again at once, and would cost ranks that need no store.

**Tests.** `sick.StalledDisk`, `.StalledOnlyDisk`, `.StalledDiskInAPool`, `.LargePacketsInAPool`, and two `Store.*RoutedRound*` in the simulator.

**Cost.** Saves stand still for half a timeout whenever a sick host is found or tried in vain. A job with nowhere else to go ends if its disk does not answer for a timeout during a save.
If only one host saves and two of its holders fall sick together, that host is blamed first.

**Still open** for one stalled disk of two, in `known_bug.stalled_disk_of_two_hosts`. [Letting half of the keepers be sick](../trials/half-may-be-sick.patch) let the healthy host save step 31 in the simulator.
A job with only the other disk then went back to step 30, with a warning. A failed save is better than a lost one.
