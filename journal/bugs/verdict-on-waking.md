# A process that woke called a peer silent without asking it

**Found by:** not recorded.

One host paused for 1.5 s, and the others did so 0.8 s later. What the first sent on waking was lost, and the others gave their verdict in the instant that they woke.

**Fix.** After a pause of over 0.6 s a process gives no verdict for 40 ms, in which its peers answer. `Waking.AProcessAsksBeforeItJudges*` shows it. Pauses that together part two hosts for over 2.4 s are still a cut.

**Cost.** Such a process's own verdict comes up to 0.1 s later.
