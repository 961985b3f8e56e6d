# A drain waits 10 s for a group that has finished its shot

**Open.** One group of a `Shots` job is in a long shot, and another has none left in that round. A drain, or a notice, then takes 11 s. The result has the right bits.

**Cause.** The first group saves its shot and stands still. The second waits for it in the round's sum, so never comes to a checkpoint call, and the move goes ahead only when all have stood for 10 s.
A shot that the second group has finished in that round goes back to its latest save, as does the loop over the rounds.

**What would fix it.** A rank that waits in the sum would have to stand still for the move, with its shot's result saved. Not tried.
