# A kill in a loop's first save makes `upgrade` fail for good, and the job is refused

**Found by** a model, testing 37323776.

**How it showed.** 1ca4a8b was killed in the first save of its second loop, with two of three files written. It resumes from that directory, and begins the second loop afresh. `upgrade` exits with 1 at every try ("member 2's file of step 10 is missing or damaged"). The job is refused: "run 'halyard checkpoint upgrade'; to start afresh, give another directory", which would drop the finished first loop. The cures are the old version, or removing `second.*` by hand, which no message names. By reading, format 2 is the same.

**Cause.** tools/files/upgrade.cc `ObjectUpgrade::run` takes a save for committed if *any* member's file is finished, and throws before it writes the notes if nothing was converted.

**Fix.** A first save counts as never finished if the member's folder is there and has no whole file. The upgrade warns, and the loop starts afresh, as it did in the old version.

**Test.** [`upgrade-fails-for-good-after-a-cut-first-save`](../../tests/open/disks/upgrade-fails-for-good-after-a-cut-first-save.py), which showed it in 3 of 3 runs.
