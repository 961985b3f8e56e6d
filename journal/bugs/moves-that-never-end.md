# A drain never returned, and a group could stand still for ever

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `drain-never-ends-with-manual-saves` the launcher waited for a program that only calls `halyard_checkpoint_save`. By reading, a move that was called off, after the save (K19) or just
before it, left the group standing still.

**Cause.** Only `halyard_checkpoint_step` heard of a move, and nothing but a failure ended the standing still.

**Fix.** An object that is not stepped consents on the strength of its latest checkpoint, and the program goes back to that. A group that stands still goes on agreeing on the leavers. If there
are more it saves the same step again, and if there are none it steps on.

**Tests.** `moves.OtherMoments`, and the drain whose spare has gone in `moves.Refusals`.
Against `1ca4a8b` the drain of a program that saves by hand had not returned after a minute, and the other case fails.

**Cost.** A group that stands still sends its poll's messages.
