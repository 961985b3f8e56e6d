# A slow disk or a suspension used up a store's deadlines

**Found by** a model tester of 3db911ab, whose part was the store.

**How it showed.** `busy-holders-are-taken-for-lost`: a whole checkpoint was called lost. `slow-disk-fails-the-resumption`: no job could resume. `ctrl-z-in-a-save-ends-the-job`: the save failed after `fg`.

**Cause.** A store that was reading its disk answered nobody, and its own deadlines ran on while it read or was suspended.

**Fix.** The launcher answers for a busy store as long as its disk gets on. A store's clock leaves out its own delays. A repair checks a file as it sends it, and no longer reads it all first. See [the decision](../slow-is-not-lost.md).

**Test.** `sick.SlowDisks`, `sick.Suspension`.

**Cost.** A repair that sends nothing of a part does not notice damage to the owner's file. A restore still does.

**The first script showed again,** on a loaded machine. The guess that a slow disk was being called sick was wrong here, though [it can happen](backlog-blames-a-healthy-host.md). Nothing was lost: the restore took 84 s of the script's 88 on an idle machine.
The store read each part to check it, and the rank read it again, which that file system does not cache. The store now checks a part as it copies it into memory, and gives the rank that copy. The restore takes 63 s.
`sick.BusyDisk` counts the bytes that are read. The cost is that one thread makes the copies, which the ranks made side by side.
At first every asker got a copy. A model tester showed that 128 MiB, saved on one rank and resumed on eight, then took 1 GiB (`resumption-on-more-ranks-copies-a-part-for-each`).
Only a part's own rank gets one now. `Resumption.OnOtherRanksNoPartIsCopied...` is the test.
