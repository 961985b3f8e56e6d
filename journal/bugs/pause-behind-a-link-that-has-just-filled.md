# A short pause behind a link that has just filled costs a rank

**Found by** the developers. **Open.** It costs a restart.

**Cause.** A link fills at a stroke and loses every ping for over a second, before it has given any sign of congestion. Then the peer's whole machine pauses. The two add up to a stall of 2.5 s, which evicts one end.

**An attempt.** A stall was not conclusive while the peer's host had fallen silent. That did not save the rank in the test, and four tests of `membership` then had late answers,
such as `SecondCut.IsAnsweredInTimeOnceAFullLinkHasDrained`. It was not kept.

**Why no rule can keep it.** Pings that are lost for 1.5 s with no sign of a queue, and then a silent host, are also a cut of data and then a crash. That is due its answer at 3 s, before the paused machine has been heard again.

**Test.** `known_bug.pause_behind_a_link_that_has_just_filled`. Its control is the same on a link that was seen to be full a second earlier.
