# OpenSHMEM hung or crashed at its limits

**Found by** a model tester of 3db911ab, whose part was fortran.

| Script | How it showed, and why | Fix |
|---|---|---|
| `error-exit-after-shmem-finalize-hangs-mpi` | A PE that exited with 3 waited for the others, which waited for it in MPI | With an error and MPI still running, it waits for nobody |
| `wait-until-hangs-after-the-others-finalize` | The wait's slices never counted in a standstill | They count once the PE has no other thread and no signal handler |
| `team-split-without-room-ends-the-job` | One PE's lack of room was a fatal mismatch at the others | The parent team first asks whether any PE lacked room |
| `fresh-psync-ends-the-job` | Each pSync kept a group for good | At each new pSync the PEs vote. If each has over 512, all drop those on which they have finished the same calls. At first any other thread's call prevented that: `shmem.SyncsBesideACall`. |
| `pthread-exit-after-shmem-finalize-hangs` | The library's threads kept the process alive | Once the thread that finalized has ended, one of ours calls `exit` after the program's last |
| `fork-crashes-when-shmem-is-in-a-plugin` | The program's fork handler ran before the child had its variables | They stay in place if the library was opened late |
| `fork-crashes-under-ulimit-v` | With no room for a copy, the child had no variables, and crashed in silence | It names the cause and the cure, and exits with 1. A fork handler cannot make `fork` fail. |
| `put-to-a-large-constant-crashes-the-target` | The constants between two writable segments were registered too | Each segment is registered by itself |
| `shmem-ptr-is-null-on-one-host` | Constants are not registered, so they had no pointer | The caller gets its own copy's address |
| `oshrun-refuses-max-guests` | It knew of only four options with a value | It reads that from the launcher's help |

**Tests.** `shmem.VainWaits`, `shmem.Room`, `shmem.Statics` and `cli.Oshrun`.

**Cost.** In a program that opens the library late, a put to the executable's statics is about ten times slower, and they have no `shmem_ptr`. A long wait counts its threads once a second, until it is alone. A new pSync costs one more reduction, and a program that takes over 512 in turn makes each group again.

## Open

- `shmem_ptr` is NULL for variables that were not moved, since they are in no shared memory, and for a constant that may hold an address: `known_bug.shmem.PointerToUnmovedStatic`.
  That is the half of the script that still shows. A pointer needs the page to be shared, and then a child of `syscall(SYS_fork)`, which runs no handler, [crashes](shmem-forks.md) or writes to its parent's variables.
  The script's program and `shmem.Forks`'s import the same `syscall`, and differ in a number at run time. NULL is the answer that harms neither.
