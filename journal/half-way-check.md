# The half-way check of the promises

This is a model's check. It had written none of the code, and used clients and a checker of its own, in 45 minutes on four busy cores of one machine.
Hosts were network namespaces. The clients record digests of what they get back, and the checker computes them again with no Halyard.
The runs were spread over 6ffd8f99, 5d9360ad, 08d734b0, 47bac832 and, for the last seven, ac67757c. **So it is no check of the final code.**

## What it found

The 80 runs under faults found nothing. All the findings came from 45 short programs that use two features together. The worst was first seen by reading the newest code.

| Finding | State |
|---|---|
| [A shot's short loop took the next loop's checkpoint](bugs/loops-of-a-shot.md): a wrong result with status 0 | Fixed |
| [Two of a shot's loops in a `zip`](bugs/loops-of-a-shot.md) gave a wrong result | Refused |
| `shots.steps` in a `list` gives a wrong result | A [limit](../docs/semantics.md#conditions) |
| If Halyard's path has a space, children are not watched, so one that appends to a file repeats lines. The job warns, but ends with 0. | A limit |
| [Two refusals of programs that are right](bugs/needless-refusals.md) | Open |

## The runs

They had 57 kills of a host's ranks, 134 losses of power to some hosts or all, 10 cuts, 7 pauses, 36 drains and 88 resizings.

| Promise | Checks, all held |
|---|--:|
| A signal's put is whole; a counter has each add once | 91,056 of each |
| After a quiet, a third rank reads the write | 45,528 |
| A sum is right | 105,420 |
| Ghost cells have their owner's bits | 22,155 |
| A restored array has the saved bits | 13,577 |
| A restore gives all the same step, and none before one reported as saved | 2,324 |
| One process has a rank in an incarnation | 2,349 |
| A survivor has its error within 3 s | 365 |
| The job steps again; its launchers end with 0 | 527; 666 |
| A declared file has the bytes of a calm run | 315 |
| A drain or a resizing repeats no step | 65 |
| Loss of up to 2%, or a cut that a relay goes round, fails nobody | 24 |
| Rounded strips give a calm run's checksum, through a relay, flipped bits and a lost host | 2 |

| Runs | What was combined |
|--:|---|
| 22 | Short and long inner loops, `Shots` and tasks, with declared files, drains, recuts and power cuts |
| 14 | Compressed fields with kills and recuts: NaNs, infinities, denormals, noise, complex numbers, one to three axes, odd shapes, either order, over 16 MiB, a rare directory, and Fortran's swapped pointers under `-Ofast` and traps |
| 13 | Uneven shares, a recut during two losses, and a range of hosts with two events at once |
| 10 | A resized job's disks, when some are full, old or away |
| 8 | Strips and puts under loss, damage and a relay |
| 8 | An upgrade from 48d5a931, or a second job on the same disks, and then a drain; with the second job, a damaged disk too |
| 3 | 130 hosts, twelve of which were shown a `/proc/stat` with no idle time. Then ten of those were lost, or ten that were mostly their neighbours, or 40 in a row. That they had been relieved was inferred from a new layout and from their memory. |
| 2 | Hosts that wake beside their successors |

The checker caught each of ten kinds of violation that were planted in its records. None was planted in the library.

## What went wrong with the check

- Two more runs are not counted. One had 130 hosts, and shared its cores with the other. Both starved, at a load of 590, and did not step. The same seeds held once they no longer shared them.
- One run seemed to have lost a save. The script had noted a power cut 3 ms before the ranks died, so a save in memory counted as the next job's. With the right time, the same records held.
- A job that resumed on more ranks was expected to refuse files of single ranks. It keeps them, and a new rank's begins at that step. No line is lost, so the expectation was changed.

## Not checked

`--balance`, MPI, OpenSHMEM, Devito, encryption and strangers, schedulers, packaging, the operator's tools, rehearsals, `halyard_file_add`, the standard output, step deadlines, memory limits,
fences and atomics, jobs without `--restarts`, other processors, and real machines. A lost host kept its unsynced writes. The largest state was one field of 2.2 GB, with one kill.
