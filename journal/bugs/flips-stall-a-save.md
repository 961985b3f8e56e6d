# Heavy damage to the launchers' packets can stall a save, and cost a healthy host its ranks

**Open. Found by** `faults.flipped_bits_with_checksums`, once its flips hit the launchers' packets too.

**How it shows.** A bit is flipped in 4% of all packets between three hosts that save checkpoints. In one run of 13, on crowded cores, the job stood at step 250 for about 50 s. Then "host 1 cannot exchange checkpoints with the other hosts" restarted it. No byte was wrong, and the checkpoint was restored.

**Probable cause,** from reading alone. A damaged record loses its whole message and all that follow it on that connection, and the store asks again only every 2 s. So a shard of many packets seldom passes. The ranks resend single fragments, and bear the same damage.

**Not tried.** Sending again as soon as the receiver says that something came damaged, or going on from the last good record.

**Test.** `known_bug.flips_stall_a_save`. `faults.flipped_bits_with_checksums` spares the launchers until this is fixed.
