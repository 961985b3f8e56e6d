# The last check of the promises

This is a model's check. It had written none of the code, and used clients and a checker of its own, on one busy machine whose hosts were network namespaces.
It then fixed what it found, so those three fixes have had no outside check. [The half-way check](half-way-check.md) had left out most of what this one weighs.
[The programs](trials/last-check.patch) are kept as a patch, with their own README.

## How it checks

- **A wave** in C, Fortran and Python has two time levels, a sum, marked traces, a declared report, a file that is written by place, and standard output. Each rank records a digest of its ghost cells at every step, and of its state at each restore. The checker computes the same with NumPy alone.
- **A ring** in Halyard's calls and in OpenSHMEM's records each signal, fenced put, third-party read, ticket and lock. The data depends on the incarnation.
- **A drawn Python program** mixes one to three axes, types, orders, ghost widths, periodic ends, inner loops, tracked arrays, files for each shot and directories. Its files are compared with those of a calm run on one rank, as rounded strips are with one host's. Those two use Halyard on both sides.

The faults are real signals, packets that a bridge drops, bits that a switch flips behind a right TCP checksum, full tmpfs disks and limits on addresses. A preloaded `statfs` makes the working directory look shared.

| Combined | With |
|---|---|
| `--balance`, for dear cells or a slow host | No fault, or in the move's first second a kill, a lost host or coordinator, a cut, a pause, a power cut, a drain or a notice |
| A resizing | Declared files, hosts' own disks, a wave of losses, blocks that do not fit, a hung rank, the job's last step |
| Rounded strips | A relay, flipped bits, damaged histories, `--balance` and a range of hosts |
| Files of 48d5a931, and its program | An upgrade, a drain, a resizing, a power cut |
| Local disks | A second job and its drain, full and damaged disks, 2.2 GB of state, `export`, `remove`, `--resume-step`, tasks |
| Output | A reader that stalls or leaves, and a full disk |
| Others | Step deadlines, memory limits, rehearsals, no `--restarts`, a notice to all, a spare with another secret |

## The latest run

<!-- tally -->
Commit 16d7c374, SEED=81017: 119 cases in 3.0 minutes on 20 cores. Load average 22.

| Promise | Checks | Violations |
|---|--:|--:|
| Answer: nobody healthy fails | 22 | 0 |
| Answer: within 3 s | 333 | 0 |
| Apart | 20 | 0 |
| Arrival, Fencing | 49,968 | 0 |
| Balance | 3 | 0 |
| Calls: a sum | 43,656 | 0 |
| Deadlines | 18 | 0 |
| Declared files | 172 | 0 |
| Done once | 6 | 0 |
| Drain | 97 | 0 |
| Encryption | 3 | 0 |
| Ending | 322 | 1 |
| Exact: rounded strips | 23,148 | 0 |
| Exchange, Exact | 428,300 | 0 |
| Fence | 49,938 | 0 |
| Foreign files | 3 | 0 |
| Once: a signal | 49,968 | 0 |
| Once: an atomic or a lock | 59,929 | 0 |
| One side | 4,425 | 0 |
| Progress | 6,309 | 0 |
| Recover | 166 | 0 |
| Rehearsal | 6 | 0 |
| Same result | 955 | 0 |
| Same result: drawn programs' files | 204 | 0 |
| Saved: the latest, for all | 850 | 0 |
| Saved: the restored bits | 2,733 | 0 |
| Scope | 49,901 | 0 |
| Standard output | 5,021 | 0 |
| Status | 138 | 0 |
| Strangers | 2 | 0 |
| The case ran to its end | 119 | 0 |
| Told | 333 | 0 |
| Told: the rank named | 333 | 0 |
| Tools | 25 | 0 |
| Upgrade | 9 | 0 |

- Faults: 852 flipped bit, 327 power off, 91 kill, 38 resize, 12 pause, 11 hang, 11 drain, 10 full disk, 9 cut, 7 memory limit, 6 cut pair, 2 damaged disk
- The slowest error came after 2.41 s.
- Planted violations caught: 28 of 28
- Cases with a violation: memory-launcher

<!-- end -->

This run came after the last change to the code. In its one violation, a launcher whose limit had been lowered said that it was out of memory, and exited with 1, while the job went on and ended with 0.
Three runs before, of the same cases, had one violation each too: that launcher's abort at fe6d1ab5, and the error that names a survivor at 07322388 and 3a854947.

The violations are planted in the records of two cases, one at a time. None was planted in the library, but the checker did object to the bugs below.

## What it found

The first three were at 9837de8f. The 71 cases of kills, cuts and moves that came first found nothing, `--balance` included. Two bugs came from asking what happens when a resource fails only briefly, and one by accident.

| Finding | State |
|---|---|
| [A declared Fortran file lost lines while its disk was full](bugs/output-on-a-disk-that-was-full.md#a-declared-fortran-unit), with status 0 | Fixed, but for a static runtime |
| [Standard output that met a full disk was missing after a resumption](bugs/output-on-a-disk-that-was-full.md#the-standard-output), with status 0 | The job now says so, and ends with 65 |
| [A local file kept the job on a host where it could not start](bugs/local-file-holds-a-broken-host.md) | Fixed |
| [An atomic's error named a survivor that had just exited](bugs/transfer-names-a-survivor.md), in `puts-shmem-heap` at 07322388 | Open. The checker still objects to it. |
| [A launcher with no addresses left aborted](bugs/launcher-out-of-addresses.md), in `memory-launcher` at fe6d1ab5 | Fixed: it says why, and exits with 1. The job went on without it. |

## What went wrong with the check

These objections were the check's own faults, and their cases were changed. Nobody else has reviewed those changes.

| Objection | Cause and change |
|---|---|
| A job went back behind a saved step, after a full directory and a power cut | That save had been reported as not in the directory. The client now records `in_directory`. |
| A second job on a running job's disk ended with 0 | Its program was `true`, which saves nothing. The launcher had refused the disk, and that is now what is demanded. |
| A job with a limit on its launcher's addresses used up its restarts | New ranks inherited the limit. It is now lifted at the first failure. This led to the third finding, since the job should have moved. |
| A job whose blocks were too large never saved again | The limit was too low for its first shape too. The state is now smaller. |
| A line was lost when its reader left | The script had read the pipe, which let one more line in, and then closed it. A fix of the launcher had been written, and was dropped. |
| Three planted violations were missed | They had been planted in the fault's own victim, whose errors are not timed. |

## Not checked

Release, rejoining, mistakes and other users, which [the audit](audit-record.md#the-latest-run) last checked. MPI, Devito, `Shots`, schedulers, packaging, `--hostfile`, the inspecting tools, undeclared files, full links, floods, cgroups' limits, other processors, over eight hosts, and real machines.
A lost host kept its unsynced writes. The work that `--balance` measured was sleep, so this says nothing of its policy on noisy machines.
