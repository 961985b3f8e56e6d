# One stalled disk failed a resumption, or hung a launcher

**Found by** a model tester whose part was the tools: `stalled-disk-fails-a-resumption-in-another-order`, and a lead.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Twelve machines resumed in another order, and one disk stalled in the set-up. "Too few of the hosts answer", though eleven disks were whole. | The record named only the holder of the whole part, so nobody asked for its shards. | A fetch that has stood still for an eighth of the timeout asks every member, 128 at a time. | `Damage.AResumptionFindsTheShards...` |
| Every restart then failed at once. | The resumption's failure stayed in the record. | A new layout clears it. | `Damage.AResumptionThatHasFailed...` |
| A launcher whose disk was already stalled hung in silence. | It tried the directory out on its only thread. | Another thread does that, and the launcher fails after `HALYARD_STARTUP_TIMEOUT`. | `sick.StalledOnlyDisk` |

Listing the holders of the shards too would have made the record of a large job twenty times as long.

**Cost.** None without a stall.
