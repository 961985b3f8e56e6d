# A store through `shmem_ptr` passed a fence

**Found by** a tester of the fix for [writers that cannot be fenced](no-userfaultfd.md), which had made it common.

**How it showed.** Two PEs in containers of their own, on one host. One put, called `shmem_fence`, and stored a flag through a pointer. The other saw the flag with old data in 99% of rounds. Under `HALYARD_IMPAIR` it had always been so.

**Cause.** The put went as frames, and a fence orders only what passes through the library. OpenSHMEM orders stores too.

**Fix.** `shmem_fence` completes the context's operations with each PE that `shmem_ptr` has given a pointer to. `halyard_fence` does not speak of stores, and is unchanged.

**Test.** `a_fence_keeps_a_store_through_a_pointer_behind_a_put`, in `shmem.rma.impaired_shm`.

**Cost.** In a PE that has such a pointer, a fence costs about as much as a quiet of those PEs, and reports their failure. That was not measured.
