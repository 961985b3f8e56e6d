# OpenSHMEM jobs lost files and errors at their end, and misread constants

**Found by** a model tester of 3db911ab, whose part was fortran.

| Script | How it showed, and why | Fix |
|---|---|---|
| `global-exit-under-mpiexec-loses-files` | Files were empty, since the launcher killed the PEs before their notice came | Under another launcher, the caller waits up to 2 s for each PE to confirm its flush |
| `global-exit-loses-files-of-a-reading-pe`, `global-exit-hangs-beside-a-reader` | `fflush(NULL)` waited for a reader's lock | Only streams that hold output are locked |
| `global-exit-loses-files-of-a-finished-pe` | A PE was killed while it waited at exit, with only its standard output flushed | It flushes every stream first |
| `shmem-hides-a-failed-last-save` | The status of `halyard_finalize` was dropped | It is printed, and the PE exits with 1 |
| `get-of-a-constant-pointer-gives-ones-own` | Constants were taken to be alike, though the loader writes addresses into some | An address in the executable is translated, and one in a library is refused |

**Tests.** `shmem.GlobalExit`, `shmem.LastCalls` and `shmem.Constants`.

**Cost.** Under another launcher, `shmem_global_exit` waits for the PEs, which look for its notice every 0.1 s.
