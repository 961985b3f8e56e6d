# Starting from a host file

**The problem.** Without Slurm or Kubernetes, a user had to write a loop over ssh. The obvious loop puts `HALYARD_SECRET` on a command line, leaves
launchers running after Ctrl-C, and has no one exit status.

**The choice.** The command, called the *front* in the code, is no member of the job. It starts ordinary launchers, and they decide everything as before.
Only this design was built. The others below were rejected by argument, so they have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose status? | A launcher says whether its status is the record's ending | ssh's own: 255 is both a broken connection and a program's status, and a drained host gives 0 while the job may yet fail |
| The secret | On ssh's standard input, with the arguments, so no shell reads either | `SendEnv` needs the server's consent. A file needs clearing up. |
| The way up | Marked lines on the standard error, through the launcher's own `Output` | Framing the standard output breaks when a login script prints. A connection back needs a route to the user's machine. |
| The remote end | A part of the launcher's loop | A second process would have to be told the ending. A thread would be running when the launcher forks its guard. |
| The front dies | The end of the input is `SIGHUP`, and `alarm` follows | `ssh -tt` merges the streams and changes bytes. Ending the whole job would let one broken ssh end it. |
| The front's machine dies | Heartbeats, and `HALYARD_REJOIN_TIMEOUT` | A short limit would end a host that is only cut off, and could have come back. |
| A dead machine in the file | No launcher starts until each index has a machine that answers, so a spare can step in | Starting at once makes the others wait 60 s and fail, and may put the rendezvous on dead machines. |
| Uneven slots | A limit, and a refusal | Uneven blocks: placement and the store assume even ones. Ignoring slots would overload a machine in silence. |

**Not done.** A machine that comes back is not called again. The front holds one ssh for each machine, with no tree. It has been tried only on one machine: 64 launchers with a script for ssh, and 4 with an sshd each.
It is a single point of failure by intent: its death must leave nothing running.

## Further rules

Write one machine on each line. The host files of Open MPI and MPICH, and PBS's list of nodes, are in this form. Blank lines, `#` comments and CRLF are allowed.

| A line | Meaning |
|---|---|
| `alder`, `10.0.0.1`, `fd00::1` | A name or an address. One that is repeated is one machine, and its slots add up. |
| `ann@alder` | Log in as `ann`. |
| `alder slots=8`, `alder:8`, `[fd00::1]:8` | Refuse a job that gives this machine over 8 ranks. `max_slots=8` means the same if there is no `slots`. |
| `localhost` | This machine. It is started with no ssh, unless `--ssh` is given. |

The default is `ssh -T -o BatchMode=yes`. The command is given the machine, and then the words to run there. It must pass on the standard input,
keep the output and the errors apart, and ask nothing at the terminal.

| What happens | The result |
|---|---|
| A machine cannot be called, or has not answered within `HALYARD_STARTUP_TIMEOUT` | A spare takes its place. With none left, nothing is run, and the status is 1. |
| The program or the directory is missing on a machine that is to run ranks | Nothing is run, and the status is 1. |
| A machine is lost, or its ssh breaks | With `--restarts` the job goes on without it. The command says that output from there may be missing, and does not call it again. |
| Ctrl-C, `SIGTERM`, `SIGHUP` or `SIGQUIT` | Every launcher gets it, and the job ends. After `SIGTERM` it [saves first](../docs/spares.md#when-a-machine-is-given-notice). `SIGUSR1` and `SIGUSR2` are passed on too. |
| The command is killed, or nothing reads its output | Every launcher and rank is gone within 4 s of its connection's closing. |
| The command's own machine dies or is cut off, or Ctrl-Z stops the command | The job runs on for `HALYARD_REJOIN_TIMEOUT`, and then ends, unless the command has come back. |

Once the job has ended, the command waits 5 s for a machine that is silent.
