# Inputs that ended oddly, and machines that `--hostfile` gave up

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The rows with no script were its leads.

| How it showed | Cause | Fix |
|---|---|---|
| `named-pipe-is-cut-short-after-a-restart`: less input the second time, with status 0 | The relay went on with a second writer after the copy was sealed | It stops where the copy does |
| `reset-socket-input-looks-whole`: status 0 on half an input | The kernel reports a reset once, and a look for the end took that | The error is remembered |
| `hostfile-stops-the-input-at-a-notice`: no last save | The input stopped at the signal | It goes on until the job has ended |
| A file of `/sys` failed as an input under `--hostfile` | It is shorter than it says | It is passed as a pipe is |
| Machines were dropped while a long input went to host 0 | They had nothing to say meanwhile | Their silence does not count while it moves |
| Machines behind a busy jump host were lost | `sshd` hangs up beyond its `MaxStartups`, and each was called once | Such a call is made again, until four have failed while no machine answered |

**Tests.** Cases of `launch.SameInput` and `hostfile.Delivery`, and `hostfile.SlowInput`. The last row is tested with a script that prints ssh's words, and not with a real jump host.

**Cost.** A machine that always hangs up is given up some 4 s later.
