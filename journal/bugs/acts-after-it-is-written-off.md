# A cut-off rank acted after the others took it to have stopped

**Found by** a second reader, in 2 of about 12,000 seeds: `membership_sim splits 6136` and `10663`. Both have 10% loss, a cut, and many crashes. We had guessed at one cause, to do with the loss, and thought that two sides could not go on.
Both guesses were wrong. A trace of each process's lease and counts at every heartbeat showed two causes, and reading the rule then showed a third.

**A late exit revived the votes of earlier ones** (`6136`). A rank that exits [keeps its vote](../membership-heartbeat-vector.md#one-side) against hosts that it had not heard for 1.9 s. But a host's exits were kept as one count and the time of the latest,
so a chain of exits under 1 s apart was judged by its last. The first ones could be from before the cut. The other side had heard of those, and was rightly a majority without them. So both sides went on for good, with no loss at all.
Each exit is now judged by its own time. `OneSide.ALateExitRevivesNoVoteOfAnEarlierOne` shows it.

**An exit renewed a lease while the job was forming** (`10663`). Until its neighbourhood has started, a process excuses observers that it has yet to hear. An exit on its own host gave it new observers on the same hosts, and so excused them all,
0.6 s into a cut. After a failure, an observer on a voting host that has been heard before is now excused only for as long as that host is in touch. The seed is a test.
The first try did that before any failure too. A first heartbeat that a cold route had held for 2 s then put its receiver in doubt, which cost a healthy rank in 1 of 30,000 seeds, `28821`.
A process whose every remote observer is on a host that it has never heard is still excused. No seed has shown harm from that.

**Exited voters were a majority by themselves.** In a job with [a sample of voters](../ten-thousand-hosts.md#the-ranks-detector-a-sample-of-voters), one voter is lost, and the programs on the others exit when they hear of it.
Their votes were kept against the lost one, by every process that was left, on both sides of any later cut. A majority now needs a living voter. `OneSide.VotersThatHaveExitedAreNoMajorityByThemselves` shows it.

**Tests.** `membership_sim exits` aims at the first two, and 4 of its first 4,000 seeds failed before. `membership_sim few-voters` aims at the third, which its seeds `1563` and `1863` showed.

**Cost.** Ranks that crash in the first 1.9 s of a cut no longer help their side, whatever exits follow. A group that has no voter's rank ends when the last of those exits, if a host has been lost before.
