# A store through `shmem_ptr` passed a fence

**Found by** a tester of the fix for [writers that cannot be fenced](no-userfaultfd.md), which had made it common, and has been undone.

**How it showed.** Two PEs in containers of their own, on one host. One put, called `shmem_fence`, and stored a flag through a pointer. The other saw the flag with old data in 99% of rounds. Under `HALYARD_IMPAIR` it had always been so.

**Cause.** The put went as frames, and a fence orders only what passes through the library. OpenSHMEM orders stores too.

**Fix.** `shmem_fence` completes the context's operations with each PE that `shmem_ptr` has given a pointer to, and the first `shmem_ptr` for a PE completes every context's. It lists the PE before it does so, for other threads' fences. `halyard_fence` does not speak of stores, and is unchanged.

**Tried.** The first cure missed a pointer that was asked for after the fence, and reported the failure of any such PE. That tester found both. The second completed only the default context at the first pointer.

**Tests.** `a_fence_keeps_a_store_through_a_pointer_behind_a_put`, in `shmem.rma.impaired_shm`, `shmem.LatePointer`, `shmem.LatePointerAmongThreads`, and `test_a_fence_does_not_fail_*` in `shmem.Recovery`.

**Cost.** In a PE that has such a pointer, a fence costs about as much as a quiet of those PEs. The first pointer to a PE costs a quiet of it on each context, and another thread's `shmem_ctx_destroy` waits for that. Neither was measured.
