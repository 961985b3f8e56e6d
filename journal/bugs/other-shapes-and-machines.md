# A job goes wrong on another shape, or on other people's machines

**Open.** Models found these, testing 37323776 as its users would. The paths and lines are that commit's. Most causes come from reading and from a control, and no fix has been tried.

**What would fix them.** These rules would remove most of the rows. Whoever receives a piece of state checks it by name, type and extent. All that depends on the job's size comes from the record's present shape, and never from the command line. A new shape is on trial until it has saved new work. A deadline excuses only time in which something moves. A figure that cannot be read is unknown, and not zero.

Each script is [an expected failure](../../tests/open/README.md), `known_bug.NAME`, unless its row says otherwise.

## A job hangs, ends or is refused

| Test | How it shows | Cause |
|---|---|---|
| [`cached-file-names-count-as-used-memory`](../../tests/open/places/cached-file-names-count-as-used-memory.py) | Under a limit of 512 MiB, a job with 32 MiB of state looks for many files in its set-up. The kernel's cache of names fills the group, and would be dropped on demand. Every save is refused ("12 MiB are free"), all restarts are used, and the status is 1. A process then takes 400 MiB there with ease. No fault. 4 of 4 runs. **0.2.0 ends with 0.** | src/base/proc.cc:41 counts only `active_file` and `inactive_file` as free, and not reclaimable slab (`slab_reclaimable` in version 2, part of `kmem` in version 1). memory_budget.cc:70 now refuses on that figure. Confirmed on version 1; version 2 read. |
| [`slurm-script-fails-under-export-none`](../../tests/open/places/slurm-script-fails-under-export-none.py) | `sbatch --export=SPARES=1,PATH job.sbatch ...`, or a site whose default is `--export=NONE`. The job never starts, and is requeued until its count is used: "[: Illegal number", and "needs a secret". Real Slurm 22.05. 4 of 4 runs. 0.2.0 too. | packaging/slurm/job.sbatch:56. srun inherits `SLURM_EXPORT_ENV`, so the tasks get none of the script's own variables. It needs `--export=ALL`. Confirmed by the control. |
| [`missing-meminfo-refuses-every-save`](../../tests/open/places/missing-meminfo-refuses-every-save.py) | `/proc` shows only processes, as under systemd's `ProcSubset=pid`. Every save of over 1 MiB is refused with "0 MiB are free", and the job uses up its restarts. 4 of 4 runs. **0.2.0 ends with 0.** | src/base/proc.cc:165 takes a figure that it cannot read for 0. Confirmed by the control. |
| [`deadlines-miss-a-hung-file-server`](../../tests/open/shapes/deadlines-miss-a-hung-file-server.py). It needs libfuse3, so only a run by hand shows it. | Both deadlines are 3 s. The file server of a declared report stops answering. The lines are buffered, so the hang comes in the save's flush, and the job stands with no word for the 50 s that were watched (2 of 2). If the program flushes by itself, it restarts. A hang in an `add_functions` callback is missed too. | The flush and sync count as the library's own work (src/checkpoint/checkpoint.cc:256, 285), which watch/step_watch.cc:40 excuses without limit, for the whole job. They have no deadline of their own. The manual exempts saves, but a save is where buffered output meets the server. Read. |
| [`balanced-job-cannot-resume-its-second-loop`](../../tests/open/shapes/balanced-job-cannot-resume-its-second-loop.py) | `--balance` moves the cuts in a first loop. A second loop has `add_functions`, and saves on those cuts. After `SIGTERM` the same command is refused, and told to "run the same job with the same numbers of ranks and hosts". No option of `halyard run` gives the cuts back, so that work is out of reach (2 of 2). | The cuts live only in the record (record/record.cc `found_job`), and are not taken from the checkpoint. Read. |
| [`abort-on-a-new-shape-ends-the-job`](../../tests/open/shapes/abort-on-a-new-shape-ends-the-job.py) | A spare comes, and a healthy job grows to a size that the program rejects by `halyard_abort`, 21 steps after the restore and before any save. The job ends with 3, and its checkpoint in memory goes (3 of 3). An abort in the first step goes back. | planner/resize_plan.cc:256 excuses an abort only until the second step, where the manual says "before the new shape has saved". Read. |
| [`finished-loop-ends-the-trial-of-a-shape`](../../tests/open/shapes/finished-loop-ends-the-trial-of-a-shape.py) | A job with a range loses one of four hosts in its second loop, whose grid needs an even number of ranks. The three ranks repeat the last steps of the finished first loop, and a timed save falls among them. The second grid is then refused, the job cannot go back, and it ends (3 of 3, with those steps slowed so that the save is sure to come). With no such save it goes back, and finishes on guests. | record/catalog/catalog.cc `Commit` counts a finished loop's repeated steps as progress, which ends the trial (planner/resize_plan.cc `trial_of`). Read. |
| [`range-refuses-to-shrink-without-room-for-guests`](../../tests/open/shapes/range-refuses-to-shrink-without-room-for-guests.py) | A job with `--min-hosts` has no room for guests: `HALYARD_PORTS` is just as the manual asks, or `--max-guests 0`. It has resumed from its directory, and loses a host before its first save. It waits out the start-up timeout and ends (2 of 2). So does a fresh job. | planner/resize_plan.cc:289 needs a save by this very job, even if nothing is saved, or the checkpoint that was restored can be recut. Read. |
| [`resized-job-has-no-room-for-guests`](../../tests/open/shapes/resized-job-has-no-room-for-guests.py) | `-n 3` on three hosts, then `halyard resize -n 21`, then one lost host: "no host had room", and the job ends (2 of 2). Started with `-n 21`, it goes on. | station.cc:120 caps the guests at the command's first `-n`. Read. |
| [`step-deadline-ends-a-long-set-up`](../../tests/open/shapes/step-deadline-ends-a-long-set-up.py) | A table is restored or saved by hand, once, by an object that never steps. The rest of the set-up takes 8 s, with `HALYARD_OUTSIDE_TIMEOUT=60s` and `HALYARD_STEP_TIMEOUT=3s`. The healthy job is restarted three times, and ends with 124 (2 of 2). | src/checkpoint/moves.cc:45 counts any object that has been restored as an open loop, until it is destroyed. Read. |
| [`inner-loop-undoes-a-resizing`](../../tests/open/shapes/inner-loop-undoes-a-resizing.py) | A program leaves its finished inner objects open. `halyard resize` succeeds. The next inner loop is then refused, as having "another name or description", and the job goes back. It is a race: 3 of 3 on a busy machine, and 2 of 8 later. By reading, a range never tries that number of hosts again. | store/unclaimed.cc:15 takes the last finished inner object for the unclaimed checkpoint, though its outer loop has passed it. Read. |

## Other broken promises

| Test | How it shows | Cause |
|---|---|---|
| [`limit-above-the-container-is-not-seen`](../../tests/open/places/limit-above-the-container-is-not-seen.py) | A container sees only its own control group (version 1), and the memory limit is on the group above, as for an ECS task. There is no room for a snapshot. The kernel kills a rank at every start, and no message speaks of memory. With the limit on the container's own group the save is refused, with the figures. 4 of 4 runs. 0.2.0 too. | src/base/proc.cc:164 walks up the folders that it can see, and does not read `hierarchical_memory_limit` in `memory.stat`. Confirmed by the control. |
| [`make-install-fails-with-a-space-in-the-prefix`](../../tests/open/places/make-install-fails-with-a-space-in-the-prefix.py) | `make install PREFIX="$HOME/my apps"` builds everything, and then says "Cannot write to ... Use sudo". It leaves the folders `$HOME/my`, and `apps` in the checkout. `cmake --install` to that prefix gives a working installation. 4 of 4 runs. 0.2.0 has the same lines. The script needs `HALYARD_SOURCE` unless it lies in the checkout. | Makefile:52-55 do not quote `$(PREFIX)`. Confirmed. |
| [`trace-misses-the-stall-of-a-frozen-host`](../../tests/open/places/trace-misses-the-stall-of-a-frozen-host.py) | `halyard trace --slower-than 300ms` watches a job, and one machine freezes for good. A step stands for over 2 s, and the job restarts. The tool says nothing, and goes on waiting. A freeze of 1.2 s is named rightly. 7 of 7 runs. When the machine was killed instead, it said that the stall "probably began" at a healthy rank, and wrote 0 operations (2 of 2). 0.2.0 has no such option. | tools/inspect/commands.cc:136. A look waits 1 s for the silent host, and the tool then rests four times as long, until the old ranks have gone. Read, and consistent with the control. |
| [`one-lost-host-shrinks-a-job-to-its-minimum`](../../tests/open/shapes/one-lost-host-shrinks-a-job-to-its-minimum.py) | Five hosts of 17 ranks lose one. The job shrinks to `--min-hosts 2`, and with six machines it still uses two (2 of 2). By reading, so does any count with a prime factor above 13, such as 31 or 47 ranks on each host. | planner/resize_plan.cc:85 lowers the hosts until the product has no large factor, which it then never lacks. Read. |
| [`range-refuses-a-drain`](../../tests/open/shapes/range-refuses-a-drain.py) | With `--min-hosts 2`, four hosts and no room for guests, `halyard drain` is refused, though a notice shrinks the job (4 of 4). | planner/member_plan.cc:22 lays out only the present shape. Read. |
| [`drain-repeats-an-outer-loops-steps`](../../tests/open/shapes/drain-repeats-an-outer-loops-steps.py) | A drain during an inner loop saves only that loop. The outer loop, which has not ended, goes back to its last save: five whole outer steps are repeated (2 of 2). | src/checkpoint/moves.cc:74 enlists only siblings, and the move does not wait for the outer loop's next step. Read. |
| [`job-grown-from-two-hosts-has-no-relay`](../../tests/open/shapes/job-grown-from-two-hosts-has-no-relay.py) | `--hosts 2`, then `halyard resize --hosts 3`. A cut between two hosts evicts a rank, and is not relayed (2 of 2). | station.cc:25 decides on relays from the command line. Read. |
