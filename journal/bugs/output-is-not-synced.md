# A machine's crash loses output from before a saved step

**Found by** a model tester of the clients, with `crash-of-the-machine-loses-flushed-output`.

**How it shows.** A machine lost its power at step 55. The same command resumed from step 50, and ended with 0. But 50 of its file's 100 samples were zeros, and 50 lines of the launcher's output had gone.
By reading, a lost host does the same to a file on NFS.

**Cause.** The checkpoint is synced. [A save flushes the program's files](buffered-output-at-a-restart.md) only as far as the kernel.

**Fix.** Each save [syncs the files that are open](../files-go-back.md), and their folders, in the background and before any part leaves. The launcher syncs its own output. `power-cut-loses-output-of-saved-steps` showed it at 48d5a931.

**Tests.** `files.PowerCut` and `files.Disks`.

**Cost.** A save lasts until the disk has the program's output. A file that a step opens and closes is not seen, and so not synced.
