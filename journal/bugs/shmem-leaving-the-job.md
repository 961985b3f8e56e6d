# A PE failed by `exec` after `shmem_finalize`, and did not by leaving that call out

**Found by** a model tester of 3db911ab, whose part was fortran: `exec-after-shmem-finalize-fails-the-job`, and a lead.

| How it showed, and why | Fix |
|---|---|
| A PE that became its post-processor "went silent", and the finished work ran again. It stays in the job so that it can initialize again, and `exec` runs none of our code. | From its last `shmem_finalize`, a PE keeps its verdicts from the launcher, which then goes by exit statuses alone. If the PE initializes again, it reports the first. |
| PEs that left the call out, and exited seconds apart, got status 0. Each expected another to fail. | One that finds at its exit that another has gone says so, and exits with 1. So the last PE still finishes its work. |

**Weighed.** The PE could tell its launcher that it may vanish. But other hosts' launchers hear the verdict too, and might hear it first. Every witness knows without a message that all have finalized.

**Test.** `shmem.Leaving`.

**That fix hung a job** whose PE stayed stopped after `shmem_finalize`, as a model tester of it found with `pe-stopped-after-shmem-finalize-hangs-the-job`. The PE now tells its launcher to time its stops.

**An `exec` of another OpenSHMEM program** is refused, since the launcher's socket closes. Keeping it open was tried, and the second program ran. But `exec` cannot be told from a child's, so every command that a PE starts would then speak for its rank.
So the refusal stays, and the manual gives a script in its place. It is **open,** in `known_bug.shmem.ExecOfASecondProgram`.

**An error of the program that a PE has become** used to restart the finished work. A PE now also reports that it initializes again, so its launcher knows when it has finalized, and such an error is final. `shmem.ErrorAfterExec` was an expected failure.

**Cost.** Programs whose PEs exit apart now fail, as the manual said that they would.
