# After a return to the earlier version, its newer checkpoints were passed over

**Found by** a tester of operations.

**How it showed.** This version saved step 100, and `1ca4a8b` then saved step 300 in the same directory. This version then resumed from step 100, with no warning.

**Cause.** Files of another format were refused only if there was none of this one.

**Fix.** They are also refused if they were written after the chosen run began. Older ones, as on a machine that first came as a spare, are still passed over.

The same tester found that a group began at step 0 if its files of the old format lay on another group's host. Those are now refused too, if it has none of this format.

**Tests.** `checkpoint.OneDirectory` and `checkpoint.OlderFormat`.

**Cost.** A copy of such a directory that does not keep the files' times is refused, until the files of the other format are removed.

**Not changed.** `1ca4a8b` does not see this version's files. It starts from step 0 beside them, and removes none. Only a decoy with a name of the old format could make it refuse, and every tool that looks for checkpoints would find that too.
