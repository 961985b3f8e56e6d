# A saturated host's shards went to hosts that had no room for them

**Found by** a model, from reading.

**Cause.** A host asked for [relief](../save-at-size.md#who-carries-them) if its own free memory was 16 times its own parts, and took the others to be alike. The list also changed only at a commit. So a stand-in that was short of memory could fail every save, and nothing would end the relief.

**Fix** (`planner/relief_plan.cc`). On rings of 128 hosts each store reports the size of its parts, and its room for shards. A host is relieved only if it and the three after it each have room for 16 times the largest host's parts.
A relief that comes to lack that, as when a small spare takes a place, ends at once. The room includes the shards that a host already holds, or standing in would itself end the relief.

| Option | Why not |
|---|---|
| Each stand-in judges by its own parts | It may have none. |
| Choose other stand-ins, which have room | Only three are near enough, and every launcher would need the list. |

**Tests.** `Relief.NoHostGetsItWhoseStandInIsShortOfMemory`, `ItEndsWithoutASave...` and `ItEndsIfASmallSpare...` in `store_simulation`. The new rule has not run on real machines.
