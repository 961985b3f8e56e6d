# Heavy damage to the launchers' packets stalled a save, and cost a healthy host its ranks

**Found by** `faults.flipped_bits_with_checksums`, once its flips hit the launchers' packets too.

**How it showed.** A bit was flipped in 4% of all packets between three hosts that saved checkpoints. In one run of 13, on crowded cores, the job stood at step 250 for about 50 s. Then "host 1 cannot exchange checkpoints with the other hosts" restarted it. No byte was wrong, and the checkpoint was restored.

**Cause.** The test flips bytes from the 32nd after TCP's header begins, and in a SYN those are options. One flip removed the scale of the window from the answer to a call. The caller then took a window of 64 KiB for 64 bytes, and its kernel sent so many each 200 ms.
They were all acknowledged, so the way never counted as stuck. No record was ever complete, so no damage was seen either. `ss -ti` showed `snd_wnd:64` and no `wscale` in each of ten stalls. A window that passes such morsels twice in a row now makes the way stuck, and it calls again.

**Our first guess** was the length of messages. We fixed that, and 2 runs of 24 still stalled. But it was a fault too. A damaged record loses its whole message, and all that follow it on that connection. A piece has 256 KiB, which is 175 packets of 1,500 bytes, so one in 1,300 would pass. The test has few such packets, since its kernel joins them.

So the mesh tells the store of each damage, at both ends. That halves the blocks in a message to or from that host, down to one of 16 KiB, until 5 s pass with none. Meanwhile messages are not joined, four are in flight, and the store asks what was lost after 10 ms.

Going on from the last good record was the other choice. It needs acknowledgements in the mesh, and a record of 96 KiB would itself pass only one time in 15.

**Tests.** `Cuts.AConnectionWhoseWindowWasDamagedAtItsStartIsReplaced`, `Store.SavesAndRestoresThoughOnePacketIn25IsDamaged` in the simulation, and `faults.flipped_bits_with_checksums`, which no longer spares the launchers.
