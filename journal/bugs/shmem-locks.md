# Two hangs in OpenSHMEM's locks

**Found by** the review of `1ca4a8b`, which wrote the script.

**Polling a dead PE's lock never told of the failure** (`test-lock-misses-failure`). `shmem_test_lock` involved only the PE that holds the lock's tail. An attempt that fails
now also tests on every PE, which is a local call.

**A lock looked held after exactly 4,096 recoveries** (`shmem-lock-epoch-wraps`, K11). The tail kept 20 bits for the rank, and 12 for the epoch. The rank now gets only the bits
that the job needs. `shmemx_recover` fails before an epoch could repeat: after 524,288 recoveries at 4,096 PEs, and a billion at two.

**Rejected.** Clearing the locks at a recovery would need a list of them, and only the dead PE may have known of one.

**Tests.** `shmem.Locks`.
