# A pool's first hosts held the checkpoints of all that joined

**Found by** a model tester of 3db911ab, on tasks: `first-hosts-hold-every-spares-checkpoints`. Six disks filled while twelve stayed empty.

**Cause.** The ring of holders had only `--hosts` places.

**Fix.** A pool's ring grows with its members.

**Test.** `record_rules`: `Pool.EveryMachineThatJoinsHoldsItsShareOfTheCheckpoints`.

**Cost.** Each time that a pool becomes larger than it has been, the shards of its running tasks move.
