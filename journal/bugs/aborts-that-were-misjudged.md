# Aborts that ran on, ended too much, or were lost

**Found by** a model tester of 3db911ab, whose part was Python, and another whose part was the launcher. Scripts: `mpi-abort-returns-and-good-checkpoints-are-replaced`, `abort-after-a-failure-ends-the-job`, `abort-in-a-communicators-job-restarts-it`, `mpi-abort-of-a-lone-rank-restarts-the-job`.

**How it showed.** With MPICH 5 a rank ran on after `MPI_Abort`, and saved NaNs. Survivors that aborted on a peer's failure ended a job with restarts left. An abort in a communicator's job, or of a lone Open MPI rank, restarted the job.

**Cause.** The launcher holds MPI's aborts back, since MPI also aborts when it loses a peer, and it left the caller running. A communicator's abort went the same way. Other hosts' launchers did not know what a caller had heard. A lone rank had no PMIx server.

**Fix.** The launcher stops the threads of a program that aborts by PMI, with `ptrace`, and serves no later save of that rank. A kill or `SIGSTOP` would have made the others report a failure first, and so a restart. Where tracing is forbidden it does send `SIGSTOP`, and believes the abort after 0.5 s, before they can.
A caller that has heard of a failure tells only its own launcher. A communicator's job aborts by the launcher's own socket. With `--restarts` a lone rank has a server. Under other launchers a status of 256 becomes 1, and not 0.

MPICH 4 tells no launcher of a lone rank's abort. That has [its own fix](lone-mpich-abort.md).

**Test.** `launch.Aborts` and `launch.AbortsBesideMpi`.

**Cost.** With `--restarts`, a lone Open MPI rank cannot call `MPI_Comm_spawn`. Without tracing, the job ends if MPICH aborts because another host's launcher was killed with its ranks.
