# Finalizing at exit freed the library under another thread

**Found by** the review of `1ca4a8b`, which wrote the script.

A Python daemon thread in `halyard.wait` crashed its rank at exit (`python-daemon-thread-at-exit`). An OpenSHMEM thread in `shmem_wait_until` made a job that ended
well exit with 1 (`exit-with-waiting-thread`).

**Cause.** Both bindings call `halyard_finalize` from an exit handler, where they cannot stop the program's other threads.

**Fix.** Each call marks its thread as inside. If `halyard_finalize` finds another thread marked, it leaves the job as usual but frees nothing. In OpenSHMEM a thread whose
call then fails stops for good, so that the exiting thread gives the status.

At first the kept library also kept its session with `mpirun` open, which failed the job. It now lets go of that when it leaves. Nor is its heap wiped, which had
ended a wait for 0.

**Rejected.** Waiting for such threads needs a way to end every call. A counter that all threads share would be contended in every put.

**Cost.** Two stores to thread-local memory in each call. If several living threads have made calls, `halyard_finalize` waits some milliseconds for a memory barrier.

**Tests.** `test_pes_may_end_together_while_other_threads_are_in_calls` in `shmem.Exits`, and `test_a_daemon_thread_may_be_in_a_call_when_the_program_ends` in `python.Endings`.
