# The reported level left no majority

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `level-needs-a-majority` (K1) a job of four hosts was told that its checkpoint survived two. When two were lost, the rest put themselves out, and it went with them.

**Cause.** `hosts_lost` was worked out from the shards alone.

**Fix.** It is now also no more than the number of the group's hosts, largest first, that can go with more than half of the job's ranks left, not counting those that have been given up. The shards are as before, so the ranks
of two hosts can still crash together.

The old figure cannot be honoured. Half of a job that hears nothing from the other half cannot tell a loss from a cut, and if it went on, so would the other half.

So three scripts cannot run, since they wait for the old figure: `guests-go-home-together`, `second-object-lost-when-guests-go-home` and `drain-save-hides-earlier-checkpoint`. Keeping the survivors' shards
does not help there, since no launcher may give a lost host's index away without a majority. `moves.GuestsGoHome` has the cases of the first two, and `moves.OtherMoments` that of the third.

`ranks_lost` had [the same fault](half-of-the-ranks-pause.md), and that figure is now honoured.

**Members could disagree.** Each worked the figure out from what its own launcher had heard of ranks that were given up. The save's vote now takes the least.

**Tests.** `moves.Levels`, and `ShardMap.OnlyLossesThatLeaveAMajorityOfTheJobCount`.
Every case of the first fails against the library and launcher of `1ca4a8b`.

**Cost.** Jobs of two, three and four equal hosts report 0, 1 and 1, where they reported 1, 2 and 2. A judge that goes by the report demands less of those.
