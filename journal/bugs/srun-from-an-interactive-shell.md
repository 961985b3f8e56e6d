# From an interactive shell, `srun` ran a whole job on every node

**Found by** a tester of the clients.

**How it showed.** The manual's `srun ... halyard run`, typed in the shell of `salloc` or `srun --pty`, ran every rank once on each node, with status 0.

**Cause.** `SLURM_PTY_PORT` was taken to mean that the launcher is a command of the interactive step itself. But every step that is started from that shell inherits it.

**Fix.** The variable counts only if the step's task has a terminal and is not the launcher, or is a batch script. The step's number would not do, since `srun --pty` has an ordinary one. Nor would the terminal alone: a
batch script that was submitted from the shell has none, and inherits the shell's count of tasks.

**Test.** `schedulers.Slurm`: `test_so_it_does_from_an_interactive_shell_whose_own_commands_stay_on_one_host`.

**Cost.** `exec halyard run` in the shell of a step of several tasks now waits for the other hosts, unless it is given `--hosts 1`.
