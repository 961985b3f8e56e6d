# After `upgrade`, a once lost host's disk keeps two old checkpoints, and no save reaches the disks

**Found by** a model, testing 37323776.

**How it showed.** 0.2.0 loses a host at step 50, goes on with a spare, and is killed at 100. All four disks are upgraded, and `remove --yes` is run on each. With room for 3.5 checkpoints the job resumes at 100, calls its own step 50 "another job's", and all nine saves are "only in memory". It ends with 1. The same history made by this version ends with 0. `remove --yes` *after* that job did free the room (seen once).

**Cause.** tools/files/old_label.cc `label_of` gives a checkpoint only its parent as ancestry, so the earlier incarnation's are another branch and stay. store/holdings.cc `remove_fallback` makes way for only one foreign checkpoint.

**Fix.** A label also descends from the earlier incarnations of its own job, whose checkpoints the old version would have removed for it.

**Test.** [`upgraded-lost-hosts-disk-stays-full`](../../tests/open/disks/upgraded-lost-hosts-disk-stays-full.py). It needs an installed 0.2.0, so only a run by hand shows it. It showed in 3 of 3 runs, and the control passes.
