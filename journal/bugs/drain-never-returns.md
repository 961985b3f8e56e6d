# A drain never returned beside a full disk

**Found by** a model that read the known defects of 3db911ab. [An earlier fix](drains-beside-a-full-disk.md) had it as its cost. It has no script.

**Cause.** A drained host may go only when its share is on the other disks, and nothing ended that wait.

**Fix.** When the disks have refused a finished hand-over or save for `HALYARD_STARTUP_TIMEOUT`, the drain is called off. The command fails with the disk's error, and says to keep the machine. A first hand-over that is only slow has no deadline.

**Test.** `Resumption.ADrainIsCalledOffIfADiskStaysFull`, in the store's simulator.

**Cost.** The drain must be typed again once there is room.
