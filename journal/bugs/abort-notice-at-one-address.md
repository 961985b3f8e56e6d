# A rank sent its abort only to each host's first address

**Found by** a model's reading of `abort_notice.cc`.

**How it showed.** Only in a unit test. A rank whose launcher is stopped tells three other launchers of its abort. With the first of two networks down none would hear, and the job would restart.

**Fix.** It calls every address of each. A launcher that hears twice finds the same cause twice.

**Test.** `AbortNotice.ReachesAHostWhoseFirstAddressIsDown` in `launch`.
