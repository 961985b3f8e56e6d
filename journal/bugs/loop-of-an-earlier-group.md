# A replacement joined the wrong loop unseen, if each shot made its group anew

**Found by** a tester of the core.

**How it showed.** Each shot made a group of one list and tag, ran a loop with no description, and destroyed both. A rank died in the third shot, and its replacement did not skip. It got the third shot's state, and went on with the
first one's parameters. The result was wrong, and the status 0. On one group this mistake gets `HALYARD_MISMATCH`.

**Cause.** The count of finished loops belonged to the group, and so began again with each.

**Fix.** A process remembers its last 128 titles of loops, with their groups' list and tag. A restore is refused if only some members have finished a loop of this title, and they have also made different numbers of such groups.

**Test.** `checkpoint.LikeGroups`.

**Cost.** 32 bytes in a restore's first all-reduce. One program used to work and now gets that error: its loops have the same description, and its replacement skips the earlier shots together with their groups. It makes the very calls of the
one that does not skip. It works with a description or a tag for each shot, or if the replacement repeats every creation, as the rules say.
