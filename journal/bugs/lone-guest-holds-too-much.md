# A lone guest was given more shards than it had room for

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `lone-guest-holds-too-much` a group recovered with guests on machines of their own, and then ended with `HALYARD_NO_RESOURCES`.

**Cause.** Every machine held about the same share of the shards, however few members it had.

**Fix.** A restore agrees on the largest state and on the least room in any member's arena. A machine whose members could not hold its share holds nothing, as long as two others remain,
and the level is reported as it then is. A drain whose save would not fit in the members that stay is refused.

Keeping the level is impossible there. To survive the loss of both large hosts, the two guests would have to hold all ten of their states.

**Tests.** `moves.Levels`, and `ShardMap.LoneGuestsHoldNothingIfTheyHaveNoRoomForTheirMachinesShare`.
Every case of the first fails against the library and launcher of `1ca4a8b`.

**Cost.** Only where the save would have failed: the checkpoint may survive one host and not two, until the guests have gone home.
