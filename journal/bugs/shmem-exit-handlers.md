# OpenSHMEM calls in exit handlers

**Found by** the review of `1ca4a8b`, which wrote the script.

**A wait overwrote the program's memory** (`wait-set-after-free`). Its conditions were in a `thread_local` vector, which `exit` frees before it runs the handlers. The vector is
now local, which costs an allocation in each call on several words.

**`shmem_finalize` failed in a handler that was registered before `shmem_init`** (`finalize-in-exit-handler`), as a global object's destructor is. The library's own handler had
left the job by then. Now a PE that is still initialized leaves only in the library's destructor, which the loader runs after all of the program's handlers. One that has
finalized leaves where it did, while a launcher's client library is surely still loaded.

**`_exit` after `shmem_finalize` failed the others** (`exit-after-finalize`), because the last messages of the barrier had not left. The last `shmem_finalize` now ends with a
second round, whose failure is ignored: nobody can leave before all have finished the first. That costs one more barrier.

**Tests.** `shmem.Exits`.
