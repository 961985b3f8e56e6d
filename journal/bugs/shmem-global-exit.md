# shmem_global_exit lost buffered files

**Found by** the review of `1ca4a8b`, which wrote the script.

PEs whose calls went on succeeding, or that made none, were killed after a second with their streams unflushed, and the job's status was 0 (`global-exit-loses-output`).

**Cause.** A PE looked for the notice only when a call failed.

**Fix.** A thread in each PE looks every 0.1 s, and flushes all streams from then on. It is stopped before `exit` flushes them.

**Rejected.** Calling `exit` on that thread would run the program's handlers beside its main thread. A thread asleep in a wait would be woken by every write to the PE.

**Cost.** One more thread, and ten wake-ups a second.

**Test.** `test_global_exit_flushes_the_files_of_pes_whose_calls_do_not_fail`, in `shmem.Exits`.
