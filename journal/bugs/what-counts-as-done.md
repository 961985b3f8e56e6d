# Work counts as done, or is given up, wrongly

Models found these, testing 37323776 as its users would. The paths and lines are that commit's. Most causes come from reading and from a control.

**The common cause.** The launcher decided in several places that a rank or a task had succeeded, and each looked at only a part of what that needs. Now one function decides: [what-counts-as-done](../what-counts-as-done.md) has the options and the costs.

Each script is [a test](../../tests/open/README.md), `fixed_bug.NAME`.

## Lost data, a wrong result or a false success

| Test | How it shows | Cause | Fix, and any further test |
|---|---|---|---|
| [`done-task-is-skipped-though-its-input-changed`](../../tests/open/endings/done-task-is-skipped-though-its-input-changed.py) | No fault. A survey has its model in `--input`, and each task gives its own shot's data to `add_input`. One task fails on a bad file. The user corrects that and a done task's file, and submits it again. The done task is skipped, its image is of the old data, and the job ends with 0 and no note. 4 of 4 runs. New in 0.3.0. | The list of done tasks has only what the launcher read (tools/launcher/store/task_ledger.cc:249), and :150 gives no note if that is anything at all. Read, and agrees with the run. | Ranks tell the launcher of their own inputs, which it notes beside the list. A later job checks them, and is refused if one has changed. `checkpoint.InputsOfSurveys`. |
| [`done-task-loses-its-compressed-output`](../../tests/open/endings/done-task-loses-its-compressed-output.py) | No fault. Each task's script is `./solve > >(xz >shot-N.xz)`. The job ends with 0, every task is recorded as done, and all four files are cut short. With `exec > >(stamp each line)` at a script's top, 46 of 50 lines of the standard output are lost with status 0, where `mpirun` and `mpiexec` print all 50. No page says that a rank which succeeds has its processes killed. 4 of 4 runs. 0.2.0 too. | tools/launcher/process/rank_process.cc:279 sends `SIGKILL` to the group as soon as the script exits with 0, and `Output::close` does not wait for the pipe's end. Confirmed by the control. | A rank is not over while what it has left is at work. `launch.Leftovers`. |
| [`wrapper-hides-a-crash-before-init`](../../tests/open/endings/wrapper-hides-a-crash-before-init.py) | A survey runs `./migrate \| tee log`. One task's program is killed while it reads its data, before `halyard_init`. The task is recorded as done, with no message, the job ends with 0, and the same command skips it. A plain job whose ranks all crash there ends with 0 too, as does `halyard run -- setsid ./solve`, and one whose `halyard_init` fails on a malformed setting or under Python's `subprocess.run`. 4 of 4 runs. 0.2.0 too. | The launcher has the program's pidfd, but tools/launcher/process/rank_process.cc:142 asks `Predecessors` only when a next program joins, and never at the rank's end. Confirmed by the control. | Each wrapped program reports its loading, its `halyard_init` and its status, in a job of one rank too, and is judged at the rank's end. `launch.LastProgram`. One whose socket a wrapper has closed leaves a note with the launcher among its ancestors. |
| [`survey-mixes-two-versions-of-its-input`](../../tests/open/endings/survey-mixes-two-versions-of-its-input.py) | No fault. A survey has `--input model`, and short tasks with no checkpoint object. The model is replaced while it runs. The job ends with 0, with four images of each model and no word. With the old model put back, the same command says that all is done. Tasks that have a checkpoint object are refused. 4 of 4 runs. `--input` is new in 0.3.0. | The launcher reads the inputs once (tools/launcher/host/job_inputs.cc:47), and the only later comparison is in a checkpoint's restore (src/checkpoint/declared_inputs.cc:163). Nothing looks before a task is recorded as done. Confirmed by the control. | `InputWatch` looks again before each task is done. |
| [`survey-ignores-a-tasks-declared-input`](../../tests/open/endings/survey-ignores-a-tasks-declared-input.py) | No fault. A survey gives its model to `--input`, and each task gives its gather to `halyard_checkpoint_add_input`. The user corrects one gather, and runs the same command. It ends with 0 and the old result, and does not even say that it has not checked. tasks.md sends the reader to a section that offers both ways. 4 of 4 runs. New in 0.3.0. Not the cause of `input-of-a-finished-shot-is-never-checked`. | `LedgerPage` has only the launcher's inputs (tools/launcher/store/task_ledger.cc:24), and any `--input` silences the note (`take_up`). Confirmed by the control. | As for the first row. |
| [`survey-forgets-a-spoilt-file`](../../tests/open/endings/survey-forgets-a-spoilt-file.py) | A restart doubles lines of task 0's undeclared file, which is named, and the task is recorded as done. The survey gets `SIGTERM` later, and the same command resumes it. The jobs end with 143 and 0, never 65, and the file has 37 lines for 30. 4 of 4 runs. 0.2.0 has no status 65. | The doubt is only in the record (tools/launcher/record/change.cc:116), and not in `LedgerPage`. Confirmed by the control. | The record and the list of done tasks say which are in doubt. |
| [`aborting-task-is-done-without-its-output`](../../tests/open/endings/aborting-task-is-done-without-its-output.py) | Tasks print their results, and end by `halyard_abort(0)`, as `shmem_global_exit(0)` does. The output's disk is full. The job ends with 1, but every task is recorded as done. With room made, the same command prints nothing and ends with 0: 0 of 20 lines. Tasks that finalize are run again. 4 of 4 runs. 0.2.0 too. | An abort is final at once (tools/launcher/planner/world_plan.cc:49), and so passes by the wait for the output and the test for its loss in world/world_part.cc:243-249. Confirmed by the control. | An abort with 0 closes the incarnation, and each host settles it through `Tally`. |
| [`wrappers-filter-loses-saved-lines`](../../tests/open/endings/wrappers-filter-loses-saved-lines.py) | The ranks run as `./solve \| grep -v DEBUG`. The program flushes every line. The job is killed at step 55, and resumed from `--checkpoint-dir`. It ends with 0 and no warning, and the lines of steps 0 to 49 were never printed. files.md gives 65 for a filter through `popen`. No page names the case. 4 of 4 runs. 0.2.0 too. | A save waits only for what has reached the launcher's pipe (tools/launcher/world/output_rounds.cc:37), and nothing notices that the rank's standard output is another pipe. Confirmed by the control. | A save waits for a filter that has no buffer, and any other puts the output in doubt. |
| [`sigterm-to-all-makes-half-a-task-done`](../../tests/open/endings/sigterm-to-all-makes-half-a-task-done.py) | A solver's handler for `SIGTERM` leaves its checkpoint loop by `exit(0)`, with no finalize. The survey is stopped as systemd stops a unit: the launcher gets the signal, and so do the ranks. The launcher says "ending the job at a checkpoint", and then records the task as done at step 16 of 40 runs. The next job ends with 0, and that result is missing. A plain job ends with 0, and is marked as finished. If only the launcher is signalled, both are right. 4 of 4 runs. 0.2.0 too. | `FaultFinder` hears of the notice only when the launcher passes it on (tools/launcher/world/world_part.cc:326-331), which waits for the save. Until then `on_exit` takes an exit from an open loop for success. Confirmed by the control. | An exit with a loop open is no success, and `Tally` hears of a notice at once. `launch.OpenLoop`. |
| [`global-exit-kills-the-tasks-own-script`](../../tests/open/endings/global-exit-kills-the-tasks-own-script.py) | No fault. A task's script is `./solve && store-the-result`, and the OpenSHMEM program ends by `shmem_global_exit(0)`. The script is killed after 1 s, with no word. The job ends with 0, the tasks are done, and no result was stored. The caller's own exit handler is cut off likewise (10 of 30 lines, status 0). cluster.md gives the 1 s only to "the other ranks". 4 of 4 runs. 0.2.0 too. | The task is recorded as done at the abort (tools/launcher/planner/world_plan.cc:49), and world/run_times.cc:38 kills the caller too. Nothing looks at how it ended. Confirmed by the control. | The caller has its grace, and scripts have no limit. `launch.AbortWithZero`. |
| [`rejoined-rank-0-finds-its-input-empty`](../../tests/open/endings/rejoined-rank-0-finds-its-input-empty.py) | The `will_rejoin` loop of api.md, whose `set_up` reads the standard input, a small file, to its end. If rank 0 is killed, the result is right. If rank 1 is killed, rank 0 rejoins and reads nothing: 300 for 600, with status 0. No page makes that exception. 4 of 4 runs. 0.2.0 too. | Only a new process is given the input again (tools/launcher/process/local_ranks.cc:66). `halyard_rejoin` neither winds it back nor fails a read. Confirmed by the control. | A rank 0 that has read any input is started anew, which costs it its set-up. Winding the descriptor back would miss the buffers of C++, Fortran and Python. |
| [`wrapper-hides-65-of-a-job-with-a-communicator`](../../tests/open/endings/wrapper-hides-65-of-a-job-with-a-communicator.py) | An mpi4py program calls `halyard.init(comm)`, has a shared `directory`, and runs as `python3 solve.py \| tee log` under `--restarts`. One kill doubles lines of a file. The library names it, and the job ends with 0: 37 lines for 30. With no wrapper the 65 counts as a crash: the finished job is restarted, is refused as finished until its restarts are gone, and ends with 1. mpi.md warns only that such a job does not use the launcher's checkpoints. 4 of 4 runs. 0.2.0 has no status 65. | With a communicator the process tells the launcher nothing but an abort (`Gathered::report`, src/bootstrap/gathered.cc), so src/checkpoint/files/doubts.cc:22 leaves the 65 to its exit status. Confirmed by the control. | Such a process reports the doubt over the socket that it has inherited. |
| [`second-survey-melts-into-the-first`](../../tests/open/endings/second-survey-melts-into-the-first.py) | No fault. One survey command is started in line A's folder, and then in line B's while that runs, with the user's usual secret and rendezvous, and a launcher for each `--host-index`. B's launchers join A's pool. All four end with 0, each has 8 of its 16 images, and nothing is said. A plain job's second set says "nothing was run", and exits with 1. 4 of 4 runs. 0.2.0 too. | Hosts do not compare working directories, though a ledger does (tools/cli/run.cc:193). A pool gives every latecomer an index (planner/task_plan.cc, `plan_pool`), so host/latecomer.cc:13 takes it to have been needed. Confirmed by the control. | Hubs compare a survey's working directories. |
| [`global-exit-0-skips-the-verdict-on-files`](../../tests/open/endings/global-exit-0-skips-the-verdict-on-files.py) | A restart's set-up clears the snapshots, and the program ends by `shmem_global_exit(0)`, or with no `halyard_finalize`. The job ends with 0, and 4 of 12 are missing. A model found it, testing 04cf411e. | Only `halyard_finalize` asked for the last verdict on files. | The exit handler asks for it, by the rank's own log, and after an abort with 0 it completes and syncs the declared files. `checkpoint.AbortWithZero`. |

## A job hangs, ends or is refused

| Test | How it shows | Cause | Fix, and any further test |
|---|---|---|---|
| [`ctrl-z-times-out-healthy-tasks`](../../tests/open/endings/ctrl-z-times-out-healthy-tasks.py) | A survey on one machine, with tasks of 3 s and `--task-timeout 10s`, is suspended by Ctrl-Z for 12 s. At `fg` every running task is given up at once, for having "run for longer than its --task-timeout", and the job ends with 1. The two other deadlines leave such a pause out. 4 of 4 runs. New in 0.3.0. | tools/launcher/world/world_part.cc:217 sets one timer by the clock, where step_watch.cc counts looks. Read, and agrees with the run. | The time is counted in steps of 0.25 s, and a late one counts for at most two. |
| [`missing-host-0-takes-the-input-with-it`](../../tests/open/endings/missing-host-0-takes-the-input-with-it.py) | Every launcher has `--allow-missing` and `<parameters`. Host 0 never comes, and a spare takes its place. The job ends with 1 at once, and advises "give a file of up to 1 GiB as the input", which the user did. Any other host may be missing. 4 of 4 runs. `--allow-missing` is new. | tools/launcher/record/record.cc:92-93 takes the input from the absent founder, and `Input::join` drops every other launcher's. Confirmed by the control. | If every host that has come was given one and the same file, that is the job's input. Each then reads its file once before it calls. |
| [`spare-without-input-option-ends-the-job`](../../tests/open/endings/spare-without-input-option-ends-the-job.py) | A job has `--input model`, and a spare is started without that option. The spare is admitted. At `halyard drain` the healthy job ends with 1, and its checkpoints in memory go. The message says that the input "was changed while the job ran". By reading, a survey refuses such a spare. 4 of 4 runs. `--input` is new. | tools/cli/run.cc:193 leaves `--input` out of what hosts compare, and src/checkpoint/resumption.cc:64 then refuses the restore for good. Confirmed by the control. | Hubs compare the number of inputs. Their paths may differ. |
| [`lost-progress-line-fails-silent-tasks`](../../tests/open/endings/lost-progress-line-fails-silent-tasks.py) | The disk of the launcher's log is full for a second, and one of its own lines of progress is lost. Every task that was running on that host is given up when it finishes well, though none has printed anything, and the next job computes them all again. 4 of 4 runs. 0.2.0 too. | tools/launcher/world/world_part.cc:248 asks whether anything was lost on that host since the task began, on either stream and whoever wrote it. Confirmed by the control. | A task is failed only for a loss on a stream to which it had printed before. |
| [`open-mpi-script-hangs-after-a-kill-in-the-set-up`](../../tests/open/endings/open-mpi-script-hangs-after-a-kill-in-the-set-up.py) | A script is `./solve first; ./solve second`, with Open MPI. One rank is killed between `MPI_Init` and `halyard_init`, as when it reads a large model. The job hangs, with no message and restarts left (a script of plain MPI programs stood for the 100 s that were watched). So it does if all ranks die there, and if the script goes on to some long command. 4 of 4 runs. 0.2.0 too. | The next program stands or crashes in `MPI_Init`, and so never comes to the test in tools/launcher/process/rank_process.cc:142. `PmixServer::on(Connected)` accepts a second start of a rank that has not finalized. Read, and confirmed by the control. | A rank has failed 2 s after a second program starts MPI beside an unfinished one, or after a program of its script has failed with MPI open. |
| [`large-input-uses-up-the-restarts`](../../tests/open/limits/large-input-uses-up-the-restarts.py) | A job on 32 hosts with `--restarts 3` has a large file as its standard input, and loses host 0, once. The host that takes rank 0 has no copy, and its link needs longer than `HALYARD_STARTUP_TIMEOUT` for one. Though the data moves all the time, the others' `halyard_init` times out again and again. Each time costs a restart, a healthy host is set aside, and the job ends with 1: "some rank on host 2 did not call halyard_init". Its checkpoint in memory is lost, and no line names the input. Five live hosts had a copy. For 1 GiB and the default 60 s that takes a link below 140 Mbit/s. 4 of 4 with a timeout of 10 s, and 1 of 1 with the default (900 MiB, 20 Mbit/s). 0.2.0 has it too. | tools/launcher/world/world_part.cc:177 holds back only rank 0 while host/input_copies.cc:31 reports progress; nothing extends the other ranks' deadline, and rank 0 is not placed with a copy. Read; confirmed by the control. | No rank starts until the record shows that rank 0's host has the input, or has stopped waiting for it. A first start with a file costs the other hosts the same wait as rank 0. |
| [`job-starts-before-its-input-is-copied`](../../tests/open/limits/job-starts-before-its-input-is-copied.py) | Default settings. A job on 4 hosts with links of 100 Mbit/s has a file of 900 MiB as its standard input. Rank 0 starts after 30 s, in silence, though no copy is complete. After the tenth save host 0 is lost, and the job ends with 1 and restarts left, and so loses its checkpoint in memory. The message says to "give a file of up to 1 GiB as the input", which the user did. With 100 MiB it survives. 3 of 3 runs. 0.2.0 has it too. | tools/launcher/host/input_copies.cc:22 and 31: only a receiver refreshes `moved_at_`, so the sender takes its steady sending for 30 s of no progress. Read; confirmed by the control. | Sending a piece counts as progress too. |
| [`survey-with-many-inputs-cannot-start`](../../tests/open/limits/survey-with-many-inputs-cannot-start.sh) | A survey declares 3,000 files, each with `--input`. The launcher reads them all, and then every task uses up its restarts and is given up: "cannot start /usr/bin/sh: Argument list too long". No line names the inputs, and no page gives a limit. With 300 it runs. Declaring the folder instead is the way round. 3 of 3 runs. 0.2.0 has no `--input`. | tools/launcher/host/job_inputs.cc:51-52: all paths go in one variable of the environment, and all digests in another, and the kernel allows 128 KiB for each. Read; confirmed by the count. | It is refused at once, and told to declare the folders. |

## Other broken promises

| Test | How it shows | Cause | Fix, and any further test |
|---|---|---|---|
| [`new-first-host-omits-the-note-on-inputs`](../../tests/open/endings/new-first-host-omits-the-note-on-inputs.py) | A survey with no declared input is submitted again after an edit, and host 0 is another machine. It skips every task and ends with 0, without the note that the README promises. 4 of 4 runs. The note is new. | Only the first host speaks, and only of its own disk (tools/launcher/host/task_ledger.cc:91). Confirmed by the control. | The record has the tasks that were done with no declared input. |
| [`trace-follows-another-users-link`](../../tests/open/endings/trace-follows-another-users-link.py) | In a folder that both may write, another user makes links with the names of `HALYARD_TRACE` and `--event-log`. The job writes through both, and ruins its owner's two checkpoints. A shell's `>` would do the same, and `fs.protected_symlinks` guards sticky folders, but the page has no exception. 4 of 4 runs. 0.2.0 too. | tools/launcher/process/event_log.cc:30 and `write_trace` use a plain `open`, and not `Folder`. Confirmed by the control. | Both are opened by `open_by_own_links`. |

## At the edges of those fixes

A model found these, testing the fixes above. The first four were caused by them.

| Test | How it shows | Cause | Fix |
|---|---|---|---|
| [`handled-error-of-halyard-tool-fails-the-rank`](../../tests/open/endings/handled-error-of-halyard-tool-fails-the-rank.sh) | `halyard checkpoint list dir \|\| echo fresh` failed its rank, and so did a `timeout` on a plotting script. | Whatever had loaded the library was taken for the rank's program. | The command reports nothing, and a `SIGTERM` after the rank's job is excused. |
| [`staged-input-refuses-a-resumed-survey`](../../tests/open/endings/staged-input-refuses-a-resumed-survey.sh) | Tasks that copy their shots to one scratch file could never be resumed. | That file was compared with each task's note. | An input that was changed after its task had begun is noted as a copy. The later job says that it has not checked it. |
| [`finished-task-times-out-for-its-monitor`](../../tests/open/endings/finished-task-times-out-for-its-monitor.sh) | `timeout 100 vmstat 1 \| tee log &` held a finished task for 10 s, and past its `--task-timeout`. | `timeout` has its own group, so it was spared, and `tee` was awaited. Each new process counted as work. | A process that feeds a filter is killed in any group of the session. The wait is no part of the task's time. |
| [`pycache-in-an-input-ends-the-survey`](../../tests/open/endings/pycache-in-an-input-ends-the-survey.sh) | `--input code` ended the survey at its first import. | Python writes `__pycache__` there. | The watch leaves those files out. The digest still has them, so that stored ones hold, and a later job can be refused for them as before. |
| [`python-exit-0-in-a-loop-counts-as-done`](../../tests/open/endings/python-exit-0-in-a-loop-counts-as-done.sh) | `sys.exit(0)` in a handler of `SIGTERM` made half a task done. | The package finalized on the program's behalf. | It does not once `SystemExit` has left the loop. OpenSHMEM tells the launcher when it does. |
| [`second-programs-early-failure-is-hidden`](../../tests/open/endings/second-programs-early-failure-is-hidden.sh) | In `./prepare; ./solve \| tee log`, an error before `halyard_init` was hidden. | Only the last program of a script with no job counted. | So does any whose output goes into a pipeline. `./prepare; ./solve; true` still looks just like a test that the script has handled. |
| [`stdbuf-does-not-make-a-filter-safe`](../../tests/open/endings/stdbuf-does-not-make-a-filter-safe.sh) | Lines were lost behind `stdbuf -oL python3 stamp.py`, as the warning had advised. | Any process under `stdbuf` was trusted. | Only six programs that heed it are. |
| [`mpi-abort-0-task-is-done-with-its-script-killed`](../../tests/open/endings/mpi-abort-0-task-is-done-with-its-script-killed.sh) | After `MPI_Abort` with 0, a task was done though its script had been killed. | The launcher did not know which process had called. | It kills only the one that has MPI's library. |
| [`communicators-task-input-is-not-checked`](../../tests/open/endings/communicators-task-input-is-not-checked.sh) | A task that was made of a communicator told nobody of its inputs. | Such a job sends no reports. | It sends that one over the socket that it has inherited. |
| [`input-moved-aside-and-back-goes-unnoticed`](../../tests/open/endings/input-moved-aside-and-back-goes-unnoticed.sh) | A task read another model, which `mv` had put in the place of its `--input` for a while. | A rename leaves the time of writing alone. | The time of change counts too, if its folder has changed and its number of links has not. A task that links the input and removes the link, and writes in its folder, needs `HALYARD_TRUST_INPUTS`. |

Another model found that these right programs failed by those fixes.

| Test | How it shows | Cause | Fix |
|---|---|---|---|
| [`handled-error-in-a-substitution-fails-the-rank`](../../tests/open/endings/handled-error-in-a-substitution-fails-the-rank.sh) | `x=$(./solve --ask) \|\| x=0` failed its rank. | Its output is a pipe too. | One that the waiting parent reads is no pipeline. |
| [`handled-error-makes-mpi-deserted`](../../tests/open/endings/handled-error-makes-mpi-deserted.sh) | A handled error failed the rank once a later plain MPI program ran. | A status that the script's next job would have excused was taken as final. | Only a final one counts there. |
| [`hard-link-to-an-input-fails-every-task`](../../tests/open/endings/hard-link-to-an-input-fails-every-task.sh) | Tasks that link their `--input` were all given up. | A link changes the time of change. | As in the row on a moved input. |
| [`killed-python-monitor-fails-the-script`](../../tests/open/endings/killed-python-monitor-fails-the-script.sh) | A killed `python3 -W ignore monitor.py` failed the next Python program. | Both were known as `ignore`. | The values of Python's options are skipped. |
| [`shared-snapshots-with-no-finalize-end-with-65`](../../tests/open/endings/shared-snapshots-with-no-finalize-end-with-65.sh) | Snapshots that one rank makes and all fill are right after a restart, but with no `halyard_finalize` the job ends with 65. | At its exit a rank has only its own log, which lacks the file's making. | **Open.** The message names the cure. The ranks could keep their joint verdict from the loop's end for that. To undo the judging would bring back lost snapshots with status 0. |
