# Frames that had waited through a pause renewed the lease

**Found by** a review of the code.

A process paused for under 2 s and was cut off meanwhile. On waking it read the frames in its sockets, took them to show that it was in touch now, and so got a new lease. If it paused once more, it could act
after its replacement had been admitted. Found by reading, and shown in the simulator.

**Fix.** A frame that is read within 0.5 s of a pause of over 0.6 s still shows that its sender lives, but renews no lease. `Waking.FramesThatWaitedThroughAPauseRenewNoLease` shows it.

**Cost.** For that half second the lease rests on datagrams alone.
