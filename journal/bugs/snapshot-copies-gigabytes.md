# A save of a large state answered a failure late

**Found by** a tester of the core.

**It then stayed open** in part: a replacement's restore answers only once it has rebuilt its state.

**How it showed.** A member was killed 50 ms into `halyard_checkpoint_save`, at a rank that kept 4 GiB. The call returned `HALYARD_OK` 2.6 to 9.5 s later, and only the next call reported the failure (P4).

**Cause.** The snapshot was one copy, into fresh pages, with no look at the group.

**Fix.** The snapshot, and a restore's copy back, look for a failure after every 64 MiB. A snapshot that is given up is dropped, as its save would have been. The tester's program is now answered 0.1 s after the kill.

**Test.** `checkpoint.SlowCopy` holds each of the two copies at its first page until the failure is known. Both fail without the fix. Three jobs that kept 130 MiB in three arrays also checked every word at every step, through 15 kills at random times.

**Cost.** A restore that fails can leave the kept memory restored in part. It could already leave it restored or not, and the next restore writes all of it.

**What is left.** A replacement's restore has no such look while it decodes its state and checks the sum. Its peer was killed just as that began, on a loaded machine: the answer took 0.8 and 1.0 s for 1 GiB, and 4.8 and 5.2 s for 4 GiB.
`checkpoint.slow_rebuild` shows it. By reading, the same holds for a state that was handed over.

No cure was built. Stopping the decoding would drop the shards that have arrived, and the member that has just failed may have held the only others. That would risk the checkpoint for an earlier answer, so a cure must keep them for the next restore.

The copy of a loop's initial state has no look either, but a loop does not return for a failure, and needs that copy to go on.

**What removed it.** The host's store rebuilds a part, and the rank only waits for it, looking for a failure every 10 ms ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.SlowCopy`.
