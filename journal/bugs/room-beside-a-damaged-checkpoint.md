# One damaged byte left no room for any later save

**Found by** a tester of operations.

**How it showed.** A disk had room for 3.4 checkpoints, and one file of the newest was damaged. Each new job restored the one before, and ended with a full disk at its next save.

**Cause.** The damaged checkpoint stays until its step has been saved again, since its files may only be out of reach. The two newest whole ones stayed beside it, so a save needed the room of a fourth.

**Fix.** While such a checkpoint is kept, a save first removes the older of the two whole ones.

A tester of the fixes then filled local disks for good by giving every host notice, with a spare for each. Both kept checkpoints were saves for moves, which give some members more shards than usual.
So a member whose local disk is full, and which keeps a file that is larger than the new one, removes the older checkpoint and writes again.

**Tried.** Removing it only when a write fails cannot work on a shared disk, where another member may take the room that one has made.

**Test.** `checkpoint.RoomForThree`.

**Cost.** Until the damaged step has been passed, there is only one whole checkpoint while a file is being written, or after that has failed. So it is after a member has made room.
