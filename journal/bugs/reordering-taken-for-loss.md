# A link that reorders packets was taken for one that loses them

**Found by:** not recorded.

**How it showed.** `faults.rate_limited` failed in one run of six on an idle machine, and one of three on a busy one, with thousands of probes. It does so at 1ca4a8b too.

**Cause.** A throttled link reorders packets when its queue is served on several cores. TCP then retransmits, and the kernel counted 80 reports of duplicates for 83 retransmissions.
The rest passed for losses, which shortened every probe timeout.

**Fix.** A sample in which the kernel has seen reordering on the path counts no loss. The test, unchanged, then passed 24 of 24 runs on a busy machine.

That went too far. A throttled link that also lost 2% of its packets had reordering in nearly every sample, and was tuned for loss after 5 s or not within 10 s, against 0.4 s before. So such
samples now count the retransmissions that are left when each report of a duplicate has explained two, once there are 32.

**Tests.** `LossSamples.DoNotCountRetransmissionsOfPacketsThatWereOvertaken` and `LossSamples.CountLossesOnAPathThatAlwaysReorders*`, in `link`.

**Cost.** On a path that reorders, light loss is noticed late, and not at all if most retransmissions are needless. That costs speed only.
