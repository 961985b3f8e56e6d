# A machine's crash loses output from before a saved step

**Found by** a model tester of the clients, with `crash-of-the-machine-loses-flushed-output`. **Open.**

**How it shows.** A machine lost its power at step 55. The same command resumed from step 50, and ended with 0. But 50 of its file's 100 samples were zeros, and 50 lines of the launcher's output had gone.
By reading, a lost host does the same to a file on NFS.

**Cause.** The checkpoint is synced. [A save flushes the program's files](buffered-output-at-a-restart.md) only as far as the kernel.

**What to do.** Call `fsync` on such a file before the step call.

**Test.** `known_bug.checkpoint.PowerCut`. Its control syncs the file.
