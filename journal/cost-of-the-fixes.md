# What the fixes cost together

Each page of [bugs/](bugs/README.md) has its own fix's cost. This one compares 1ca4a8b with the code after those fixes, which came before d20d084 and has no commit of its own.

## Speed

The two were timed in turn, five times each, on one virtual machine of 32 cores. The figures are medians, with their ranges.

| With 8 ranks | 1ca4a8b | With the fixes | |
|---|--:|--:|---|
| `bench halo`, shared memory, steps a second | 13,152 (12,321-13,633) | 11,109 (10,407-11,643) | **16% fewer** |
| `bench halo`, TCP, steps a second | 3,640 (2,984-3,724) | 3,298 (3,093-3,407) | 9% fewer, though the ranges overlap |
| The seismic example, 3,000 steps, no checkpoints, s | 4.7 (3.1-7.1) | 3.5 (3.0-6.3) | within the noise |
| The same, saving every 5 steps, s | 8.6 (7.7-10.8) | 7.5 (7.1-8.3) | within the noise |
| The same, with files on tmpfs every 25 steps, s | 5.3 (4.5-7.2) | 4.8 (4.3-6.1) | within the noise |
| The same, saving every 100 steps, s | 3.7 (3.4-5.2) | 4.2 (3.1-4.6) | within the noise |
| The same, with a crash and its recovery, s | 3.9 (3.4-5.3) | 4.3 (3.3-5.4) | within the noise |

The machine was noisy, so the seismic rows would hide a change of a third. Two earlier series, with only some of the fixes, gave 19 and 14% fewer steps in the first row, and 7 and 6% in the second. The halo object now
[copies each strip twice more](bugs/kept-halo-pointers.md), which is the likely cause. The grid object, which the seismic example uses, does not.

The same comparison, after the fixes of what the testers found, gave 10% fewer steps over shared memory (9,619 against 10,679) and 3% fewer over TCP (3,080 against 3,189). The ranges overlapped, and the seismic runs varied threefold.

And once more after the last of those, five times each:

| With 8 ranks | 1ca4a8b | 080a234 | |
|---|--:|--:|---|
| `bench halo`, shared memory, steps a second | 12,857 (11,664-14,547) | 10,659 (9,633-12,025) | **17% fewer** |
| `bench halo`, TCP, steps a second | 3,448 (3,291-3,826) | 3,294 (2,955-3,471) | 4% fewer, though the ranges overlap |
| The seismic example, saving every 5 steps, s | 8.4 (7.8-9.2) | 9.2 (8.1-9.6) | 9% longer; the ranges overlap |
| The same, saving every 100 steps, s | 3.7 (3.3-3.9) | 3.7 (3.4-5.7) | within the noise |
| The same, with a crash and its recovery, s | 3.6 (3.4-4.6) | 4.2 (3.6-5.4) | 17% longer; the ranges overlap |

At the very end, the halo over shared memory was timed again, five times for 5 s each: 9,451 steps a second (9,006-10,641) against 12,954 (10,609-14,920), which is **27% fewer**.
Whether the last fixes or the noise account for the difference from 17% was not found out.

Not timed: anything between real machines, and one unbound rank on every core. There [ranks no longer move to cores of their own](bugs/move-undoes-affinity.md), which was worth about a tenth; `--bind` wins it back.

    halyard bench halo -n 8 --seconds 3 --json          # and with HALYARD_PATHS=tcp
    halyard run -n 8 --restarts 2 -- halyard-seismic --steps 3000 --checkpoint-every 100 --crash 3@1500

## Availability

- A lost host's replacements [start after about 3.3 s](bugs/one-side.md), where they started after 2.6 s. Hosts that are lost within that time count as lost together.
- The reported level is [one that leaves a majority](bugs/level-needs-a-majority.md): no host of two, and one of three or four.
- A drain [is refused](bugs/moves-lose-checkpoints.md) if it would lose a checkpoint.
- A process that [runs out of memory](bugs/out-of-memory.md) half-way through a call leaves the job.
- In [a program's second job](bugs/replacement-in-a-later-job.md), a rank is replaced only if a name or its place in the code tells that job from the first.
- A group whose members [refuse collective calls unevenly](bugs/refused-collective.md) must recover before it can go on.
- A drained launcher [stays until the replacements have saved](bugs/failure-in-drain.md).
- A verdict is [told up to 0.3 s later](bugs/error-names-a-healthy-rank.md), or as unconfirmed.
- In a resilient program, `halyard drain` [returns only when the replacements have said what they need](bugs/drain-in-set-up.md), with no time limit.
- A job that resumes with an empty local disk [waits 10 s for its spares](bugs/files-on-absent-machines.md).
- A job that moved to spares, and is resumed with the same secret while they are silent, [waits 15 minutes](bugs/two-jobs-behind-a-cut.md).
- If every first host returns together, [those that are never needed exit with 1](bugs/second-job-shares-the-status.md).
- `halyard_connect` [no longer outlasts blocked TCP](bugs/recovery-across-a-cut.md) while datagrams pass.
- A group that loses every member [can lose checkpoints that look alike](bugs/like-objects-change-places.md), with an error.
- In C and Fortran, a failure [in the middle of a swap](bugs/pointers-on-one-array.md), or [with symmetric levels that swap](bugs/followed-symmetric-levels.md), ends the job with an error, where the result was wrong.
- Under another launcher, groups on local disks that come back in another order [are refused](bugs/groups-under-other-launchers.md), where they started again.
- In Fortran, a field such as `cells%p` [needs a pointer](bugs/fortran-component-moves-the-array.md).
- An OpenSHMEM program that never recovers [fails at a crash](bugs/shmem-replacement-skips-barriers.md), even with `--restarts`.
- A Python rank that exits with an error [counts as failed after 2 s](bugs/python-exit-with-an-error.md).
- A save of symmetric memory lies between two barriers. A pipeline that cannot meet at them stalls once, and fails if its waits time out within about 0.1 s.
- A job on several hosts with an empty directory [makes its first step up to 1.6 s later](bugs/early-spare-unheard.md).
- With `--mixed`, ranks [move only to machines with their command](bugs/mixed-commands-moved.md). Host 0 [is not drained](bugs/drain-loses-the-input.md) once rank 0 has read an input that cannot follow it.
- With `--restarts`, [a long stop before `halyard_init`](bugs/paused-before-the-first-init.md) uses a restart.
- A Fortran field such as `cells%p` [needs a pointer](bugs/fortran-component-moves-the-array.md).

## Formats and protocols

The handshake, the launchers' messages, the membership datagrams and the checkpoint files all changed. No process of this version works with one of 1ca4a8b, and that version's
checkpoint files are refused by name and left alone. Fortran programs must be built again. [The changelog](../CHANGELOG.md) has the changes of behaviour.
