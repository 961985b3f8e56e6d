# A job whose launchers were all signalled could not do without one of its disks

**Found by** a tester of operations.

**How it showed.** Every launcher of a job on local disks got SIGTERM at once. If the disk of the last to go came back empty, the next job was refused, since "the ranks left these machines and went on elsewhere".
That launcher had also said that its ranks' checkpoints were lost, though they were whole in its directory.
And that host was given a whole copy of every state. With the documented room its write failed, so the next job lost the steps since the checkpoint before.

**Cause.** Notices take turns, so the last host counted as staying. It held all the shards, and the other members [noted on their disks](files-on-absent-machines.md) that the group went on. The launcher's last line did not tell files from memory.

**Fix.** A member that is waiting for its turn to leave says so. If all are leaving or waiting, no note is written until a replacement has saved, as when a whole group leaves at once. With local directories the step is then first saved with the usual shards, so that the save for the move may fail to reach the disks. The last line names the directory.

**Tests.** `checkpoint.EveryLauncherSignalled` and `checkpoint.EveryLauncherSignalledOnSmallDisks`. One or the other failed without each part.

**Cost.** Such a job saves twice within its notice. If such a job does go on with spares, and they save only after the first launchers have gone, a later job that lacks the last machines gets a warning and no refusal.

**Not changed.** If the signals are some way apart, ranks move to hosts that have had none yet, and the group may end on one host. Its newest steps are then on that disk alone, as `hosts_lost` says. The refusal is then true, and the other disks keep their steps.
A save for only some hosts' notices also gives the rest more shards than usual, and its write can fail for that. The checkpoint is then in memory alone until the replacements have saved.
