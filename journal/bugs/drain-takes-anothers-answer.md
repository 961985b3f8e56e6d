# A drain command took a later one's answer

**Found by** a model tester of 3db911ab, whose part was `launcher`.

**How it showed.** `second-drain-makes-the-first-report-success`: machines were switched off on a false success, and the checkpoint was lost.

**Cause.** The mailbox had one request and one state for each index, and an index changes hands before the hand-over ends.

**Fix.** Each command has an answer of its own, which it finds by its random id.

**Test.** `sick.SecondDrain`.

**Cost.** `halyard drain` must be of the same version as the launchers.
