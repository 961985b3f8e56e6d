# Replacements were told that nothing had been saved

**Found by** a review of the code.

**How it showed.** Found by reading, and then reproduced: every member dies, and the replacements call `halyard_recover` before they make the checkpoint object. The origin was `HALYARD_ORIGIN_START`, and the loop ran from step 0.

**Cause.** An object that was made in a usable group was taken to be new to the job.

**Fix.** A replacement's objects know no past until it has outlived another failure or finished a loop. At first any recovery of a group that it had joined counted as such a failure.
A tester of the core showed that this was wrong for a child group that the replacements had just made, so a recovery now counts only if it brings in a new member.

**Cost.** A group whose members were all replaced at once, before its first object was made, is now told `HALYARD_ORIGIN_LOST` too. It cannot know better.

**Test.** `checkpoint.Loops`, whose case of a child group failed without the second fix.
Its case there fails against the library and launcher of `1ca4a8b`.
