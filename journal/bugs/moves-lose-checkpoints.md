# Moves lost checkpoints

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** With no failure at all, a saved checkpoint was gone after the launchers had moved some ranks.

| Scripts | |
|---|---|
| `drained-host-returns`, `guests-go-home-unsaved` | A group on one machine did not say that it saved, so its guests were killed at once. |
| `guests-go-home-together` (K64) | The guests were the whole group. |
| `second-object-lost-when-guests-go-home` | An object that is never stepped was not asked, and its guests held each other's shards. |
| `guests-killed-before-their-save` | A timer of 10 s stood in for a slow group's save. |
| `notice-during-guest-move` | A guest's exit ended the wait for the notice's own checkpoint. |
| `guests-sent-to-hosts-under-notice` | A guest that arrived after the notice was not among the leavers, and was given their shards. |
| `yield-ends-a-healthy-group` | A yield waited for nobody. |
| By reading | A group said that it was ready though its file had not been written. |

**Cause.** Each launcher stopped ranks on a flag or a timer. Nobody knew which ranks were leaving other hosts at the same time, or whether the shards outside them sufficed.

**Fix.** Every move is one transaction. The placement orders the moves of all hosts. Each leaving rank is given the
leavers of its own move and of those ahead of it, and works out from its shard maps whether every object can do without them and without the members that have failed.
Of any set of moves the last has therefore counted them all. A thread answers for the process, so an object need not be stepped. What cannot go together goes in turn,
and guests that are too many for one host's move are left for the next. A host that cannot yield for a cut asks the other end to.

One move at a time in the whole job would have been simpler, but forty lost hosts would then have cost 160 recoveries to send their guests home. A collective
confirmation was dropped too, since an object on which the program makes no calls cannot take part in one.

**Tests.** `moves.GuestsGoHome`, `moves.SlowGroups`, `moves.Notices`, `moves.UnaskedMoves` and `moves.Refusals`; `Departures.AHostUnderNoticeIsGivenNoGuests` in `spares`.
Every case of the first four fails against the library and launcher of `1ca4a8b`, and ten of the eleven refusals.

**Cost.** A move takes two or three more rounds among the launchers, and one of them is while the group stands still. Each batch is a recovery of its own. In a job with restarts,
a process that has checkpoint objects has one more thread, which wakes ten times a second. The launchers' messages and the page of flags have changed.

`guests-go-home-together` and `second-object-lost-when-guests-go-home` wait for a level that [is no longer reported](level-needs-a-majority.md). They are right once they wait for the true one, and `moves.GuestsGoHome` has both cases.
