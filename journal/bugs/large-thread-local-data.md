# The library's threads had no stack beside large thread-local data

**Found by** a model tester of 48d5a931, with `large-threadprivate-arrays`.

**How it showed.** A Fortran program with 4 MiB of `threadprivate` arrays failed in `halyard_init` under `ulimit -s unlimited`, and one with 16 MiB did under the usual limit.

**Cause.** glibc takes a program's thread-local data out of each new thread's stack. That stack is 2 MiB if the limit is unlimited, and `std::jthread` cannot ask for another.

**Fix.** `start_thread` adds the sizes of the loaded `PT_TLS` segments to the usual stack, and OpenSHMEM's threads start through it too.
Changing the process's default with `pthread_setattr_default_np` would have kept `std::jthread`, but it races with the program's own threads.

**Test.** `shmem.LargeThreadLocals`.

**Cost.** None but address space.
