# A second cut is answered late on a congested network

**Found by** the review of `1ca4a8b`, which wrote the script.

**Open.** A host stops hearing one peer and then goes mute, within 10 s of a full link: 4.2 s (`late-answer-after-a-full-link`, K71).

**Fixed in part.** Congestion is remembered for 10 s, and all that time a stall evicted only if the peer was heard throughout. But a link that loses most pings keeps giving signs of congestion until it loses them all.
So congestion now explains only a stall that began within 1.5 s of such a sign. `SecondCut.IsAnsweredInTimeOnceAFullLinkHasDrained` shows it. The cost: a link that fills again at a stroke, and loses every ping for a second just before a
machine pauses, can cost a rank, as one that fills for the first time always could.

The script still showed it in one job of 20 to 70. A trace showed that the pings had found the stall in time, and that a rank had last seen congestion 2.3 s before it. But the detector repeats its latest finding
whenever it has a backlog, and the finding is gossiped on the job's clock. If that clock had caught up by some microseconds meanwhile, the old sign looked new. Now only a later finding is passed on.
`SecondCut.IsAnsweredInTimeThoughAnOldSignOfCongestionIsRepeated` fails without that.

**What is left.** While the link is full, pings that are lost for 1.9 s and then a host that nobody hears are also a full link and a short pause, which `FullLink.MakesNoStallOfPingsThatAreLostWhileAMachinePauses` must survive.
The two look alike until 3.4 s, so no rule can serve both. Letting congestion explain no stall was tried: it answered in time, and lost healthy ranks in four of the `FullLink` tests. K80 stays for the same reason.
[Large packets](large-packets-behind-a-full-link.md) and [pings](pings-behind-a-full-link.md) have pages of their own.

**Test.** `known_bug.second_cut_under_congestion`.
