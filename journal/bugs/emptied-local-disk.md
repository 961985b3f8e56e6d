# A store whose folder is removed never uses its disk again

**Found by** a model tester of the tools, with `emptied-directory-is-never-used-again`. **Open,** and no fix was tried.

**How it shows.** A cleaner removed the empty files in an idle spare's `--checkpoint-dir`. A drain onto that spare failed. In one run of two it had already taken the ranks: no later save reached the disks, and the job ended with 1.

**Cause.** The store keeps the descriptor of the folder that has been removed.

**What to do.** Start that launcher again.

**Test.** `known_bug.checkpoint.EmptiedLocalDisk`. Its control leaves the folder alone.
