# A drain during a cut let a needed disk go

**Found by** the store's simulator, once the votes had changed its timing.

**How it showed.** A resumed job lacked one disk, and a host was cut off before the checkpoint had been spread. Another was drained meanwhile. When the cut healed, too few disks were left.

**Cause.** A checkpoint that counted as missing held no leaver back.

**Fix.** It does while a lost host may come back.

**Test.** `store_simulation`: seed 61 of `Life.NoSavedStepIsLostFromTheDisks` showed it, before the receipts named disks. No test aims at it.
