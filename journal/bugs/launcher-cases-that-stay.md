# Admitted faults of restores and of the launcher that stay

**Found by** a model that read the manual and the journal of 3db911ab. None has a script, and no code was tried for these.

| What happens | Why it stays |
|---|---|
| A job or survey resumes though an input file has changed | The library does not know which files are input, and a right job changes its logs and results between runs. A task that is done never runs to say so. The arguments and the `description` [do count](another-commands-state.md). |
| On local disks, a renamed program or another `name` or `description` starts at step 0 | It is [other work](../command-identity.md), as an unrelated job on the same disks is. The files stay. |
| A kill or a notice after the last printed line gives a failing status | The launcher cannot know that a line was the last, or that a killed rank had closed its files. Status 0 would be a guess. |
| A restart fails if rank 0's input is too large to keep | Any bound on what is kept is a bound on the input. [It fails](another-input-after-a-restart.md), and never reads other bytes. |
| Under `--hostfile` the job ends with its command, and a machine whose ssh breaks is not called again | The output then has nowhere to go. That machine is [a lost host](output-that-was-not-delivered.md), which a spare replaces. A detached mode would be a feature. |
| Without `--restarts`, a cut of 3 s in `halyard_init` ends the job | That call is promised its answer in 3 s, and a cut looks like a lost host. |
| A stopped launcher, or a host that is lost outside `halyard_init` and `halyard_finalize` in a job with no restarts, is waited for for 20 s | No call of a rank's has failed, and a shorter wait would end jobs that can finish. |
| A drained launcher exits with 0 | It must go before the job's outcome exists. `--drained-status` gives another. |
| Under `srun --mpi=pmi2`, an abort gives 137 | Slurm kills the ranks, and chooses the status. It is not 0. |
| Python refuses a binding that is made just before `checkpoint.step` | A restart would not repeat it. The error names the cure. |

Two suspicions no longer hold, by reading: the record names the launcher whose input is the job's, so a latecomer gets a copy as any host does, and the backup hub takes its port from `HALYARD_PORTS`.
The other rows on restores, input, output, aborts and endings have pages of their own in [the list](README.md).
