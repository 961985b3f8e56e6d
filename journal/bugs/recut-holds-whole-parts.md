# A resumption on other ranks held whole parts of the earlier job

**Found by** a model that read the code of 3db911ab. There is no script.

**How it showed.** Beside its state and a copy, each member held a part that it was reading. From one rank to two that was four times its state, where P77 says twice, and it grew with the ratio.

**Cause.** A part was read into memory whole, so that what was used was what had been checked.

**Fix.** The check keeps only a digest of each block. The part is then read through a window of about 1 MiB, and each block is checked again as it enters.

**Tests.** `checkpoint.MemoryOnOtherRanks`, and `PartOnADisk.ThatIsReadByWindowsGivesNoByteThatHasGoneBadSince`.

**Cost.** What a member needs of a part is read twice, mostly from the page cache.
