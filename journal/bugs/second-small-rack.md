# A second small rack lost the checkpoint

**Found by** a model that tested 37323776 from outside, as `second-small-rack-loses-the-checkpoint`. 0.2.0 has it too.

**How it showed.** A job of 18 hosts with no spare lost hosts 0 to 4, saved ten times, and lost hosts 5 to 7. That is under a third of the 13, and the checkpoint was lost.

**Cause.** Each shard of a vacant place went to the next free host. So the shards of a gap lay just behind it, beside the owner and the holders that were there already.

**Fix.** `holders_of` checks the promise for each part, and lays the part out on the ring without its vacancies if it would not hold. [The options and the cost](../spreading-after-losses.md).

**Tests.** `Holders.AfterAnyLossesAdjacentHostsThatAreFewerThanAThirdOfTheRestMayBeLost`, which tries every run after 600 random histories on 7 to 1,000 hosts, and `Holders.ShardsDoNotPileUpBehindALostRack`. Both fail without the fix.
