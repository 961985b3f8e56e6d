# Bugs

One page for each bug, or for a few with one cause: how it showed, the cause, the fix, its test and its cost. A name such as `split-brain` is that of the script that first showed the bug
at 1ca4a8b, a K number is a row of the list of defects that were known then, and a P number is [a promise](../../docs/promises.md).

## Open, in whole or in part

Each page names its expected failures, which `ctest -R known_bug` runs. These can lose data, or give a wrong result:

- [`--resume-step`, `--redo` and drains go wrong at the edges of their fixes](choices-at-their-edges.md)
- [A later job's sums can differ in what no mark shows](../knowing-a-sum-by-its-function.md)
- [A recut filled ghost cells that stood for nothing](recut-fills-unused-ghost-cells.md)
- [Undeclared files pass, or fail, at the edges of the proof](undeclared-files-at-their-edges.md)
- [Some saves by hand, and added files, can still repeat or lose a line](saves-by-hand-and-added-files.md)
- [On a full disk, gfortran drops output that is not declared, or with a static runtime](output-on-a-disk-that-was-full.md)
- [A restart lost output from before the checkpoint](buffered-output-at-a-restart.md)
- [Guesses about undeclared files erred both ways, and some calls cannot be seen](guesses-about-undeclared-files.md)
- [A machine that wakes from a pause lets its old ranks write to files](pause-that-stops-the-clock.md)
- [Notices that end before the parts have been sent lose a checkpoint](fetch-keeps-its-first-source.md)
- [A member that skips an exchange stays one behind](left-out-collective.md)
- [Under a launcher that leaves no sign, each process is a job of one](unknown-launcher-makes-jobs-of-one.md)
- [A survey misses a new program whose name a script puts together](survey-of-a-linked-script.md)
- [A script's next program joins the others' earlier job](next-program-joins-the-earlier-job.md)
- [Waiting tasks whose only disk is lost start afresh in silence](waiting-tasks-start-afresh.md)
- [With gfortran 15 and later, an array's allocatable components go unseen](fortran-newer-compilers.md)
- [Open MPI 5 runs each rank alone, if a wrapper drops its variables and hides its warning](open-mpi-5-runs-alone.md)

These can hang or end a job, or cost time:

- [Shrinking, drains and stuck saves go wrong at the edges of their fixes](shapes-at-their-edges.md)
- [With no finalize, right snapshots that ranks share end a restarted job with 65](what-counts-as-done.md#at-the-edges-of-those-fixes)
- [Declared files go wrong at the edges of the side files](declared-files-at-their-edges.md)
- [One host's network ended a job, or was reported late](one-bad-host-and-the-network.md)
- [An upgrade of 0.2.0's checkpoints blocks a job that 0.2.0 resumes](upgrades-that-block-a-job.md)
- [A drain waits 10 s for a group that has finished its shot](drain-between-shots.md)
- [The watch on files troubled right programs](watch-troubles-right-programs.md)
- [A line that spans a save can be split](unfinished-line-at-a-save.md)
- [A message that MPI has only queued can hang a job](waits-starve-mpi.md)
- [A cut that only MPI's RDMA crosses is not noticed](cut-that-only-mpi-crosses.md)
- [Two forms of Python's exit hang beside a thread or MPI](python-errors-beside-threads-and-mpi.md)
- [A right program that first breaks its levels' turns at the resumed step is refused](swapped-levels-with-no-note.md)
- [Full, slow and leased disks ended jobs that could have gone on](sound-disks-that-ended-a-job.md)
- [`list` names a checkpoint that no job takes, and a rebuilt program starts afresh](list-and-renamed-programs.md)
- [Another job's files on one machine can end a healthy job](stray-files-end-a-job.md)
- [A store whose folder is removed never uses its disk again](emptied-local-disk.md)
- [One stalled disk of two hosts fails the other's saves](leads-on-local-disks.md)
- [Hundreds of checkpoint objects resume slowly](many-objects-crash-a-launcher.md)
- [Without restarts, a healthy group with long steps is ended](grace-kills-a-healthy-group.md)
- [After one group's crash, a second group's silence ends a healthy third](second-failure-ends-a-healthy-group.md)
- [A flag that is cleared and set again counts as polling in vain](reused-flag-counts-as-polling.md)
- [Without restarts, a group that is made after a crash cannot save to the hosts](apart-without-restarts.md)
- [Hosts that return behind a cut start a second job](two-jobs-behind-a-cut.md)
- [A job and its twin could both save to one directory](twin-in-a-directory.md)
- [Beside MPI, an abort did not end the job](abort-beside-mpi.md)
- [Cleaning up after an error hung a Python job that uses MPI](python-clean-up-beside-mpi.md)
- [OpenSHMEM hung or crashed at its limits](shmem-limits.md)
- [Fortran's newer calls mangled a component](fortran-forms-of-argument.md)
- [One reset hung an Open MPI job](reset-of-an-mpi-connection.md)
- [A new job refused a whole checkpoint, though it had the right disks](whole-checkpoint-is-refused.md)
- [In a job of over 127 hosts, the last voter's exit ended the other groups](no-voters-left.md)
- [A very slow link gets a healthy host replaced](very-slow-way.md)
- [A second job's launcher shared the first job's status](second-job-shares-the-status.md)
- [Three kinds of move threw work away](moves-that-cost-work.md)
- [A group on a host that loses the majority is killed with no error](cut-off-group-is-not-told.md)
- [Without restarts, a group that polled for a lost rank ran for ever](group-polls-for-ever.md)
- [A survivor was killed with no error, or is not told the first cause](survivor-misses-the-cause.md)
- [On crowded cores, the answer takes over 3 s](crowded-cores.md)
- [A short pause behind a link that has just filled costs a rank](pause-behind-a-link-that-has-just-filled.md)
- [A call that two faults hold up in turn is answered late](late-answer-after-a-cut-in-a-pause.md)
- [Two short pauses in turn cost healthy ranks](two-pauses-in-turn.md)
- [A first put waited for 60 s if the reply to its call was cut](first-reply-is-cut.md)
- [The failure detector's own packets fill a very slow link](probes-fill-a-very-slow-link.md)
- [A cut of large packets behind a full link is answered late](large-packets-behind-a-full-link.md)
- [A second cut is answered late on a congested network](late-answers-behind-a-full-link.md)
- [Behind a full link, pings show a cut late, or show one that is not there](pings-behind-a-full-link.md)
- [A patient first contact waits for 60 s across a cut](recovery-across-a-cut.md)
- [A cut in stages can cost the healthy end, and with it the majority](healthy-end-is-evicted.md)
- [Two hosts that lose TCP together cost a healthy rank, again and again](two-hosts-lose-tcp-together.md)
- [No relay goes round a cut behind a full link](no-relay-behind-a-full-link.md)
- [A restart could not get past a cut between two hosts](restart-across-a-cut.md)
- [A second job got into a shared directory if it saw no lock](second-job-that-sees-no-lock.md)
- [A step was saved while its output still waited on the host](saved-before-its-output-arrived.md)
- [A line of over 4 MiB can be split](long-lines.md)
- [Devito's finished shots fill the local disk](devito-shots-fill-the-disk.md)
- [`SIGUSR1` killed a rank's wrapper, and now misses one that traps `EXIT`](sigusr1-kills-a-wrapper.md)
- [An ending does not cross a cut](endings-behind-a-cut.md)
- [What a PE becomes by `exec` cannot join a job, and its error is a crash](shmem-leaving-the-job.md)
- [MPICH 4's abort of a lone rank before `halyard_init` restarts the job](lone-mpich-abort.md)
- [Two needless refusals: a second `Shots`, and a recut of entries in another order](needless-refusals.md)

## Closed as limits

What is left of these is a program's own mistake, a platform's fault, or the price of a promise. See [the limits](../../docs/semantics.md#conditions).

- [Admitted cases of MPI, OpenSHMEM and Devito that stay as they are](language-cases-that-stay.md)
- [A Devito operator's last bits can differ from those with MPI](devito-rounds-otherwise.md)
- [Suspicions about the core that have no fix, or are no fault](core-cases-with-no-fix.md)
- [Leads and known gaps of the planner](leads-on-the-planner.md)
- [A script's next program joins the others' earlier job](next-program-joins-the-earlier-job.md)
- [Admitted faults of restores and of the launcher that stay](launcher-cases-that-stay.md)
- [An array that was left out of the checkpoint](array-left-out.md)
- [Time levels that swap were restored into the wrong roles](swapped-levels.md)
- [A job resumes though its input has changed](another-commands-state.md)
- [Swapped time levels pass if no grid exchanges them](swapped-levels-at-a-restart.md)
- [Some mistakes with time levels are not reported](mistakes-that-a-restore-cannot-see.md)
- [Fortran kept an address that is not the variable's](fortran-unseen-addresses.md)
- [Deadlocks that a correct program could be in still hang](deadlocks-that-cannot-be-known.md)
- [A program that is called by a link of another name does not resume](program-called-by-a-link.md)
- [A forgotten bind exchanged the wrong array](forgotten-bind.md)
- [A section of a pointer to a component sent the wrong elements](fortran-section-of-a-pointer.md)
- [A rank that has no descriptor for a second leaves the job](no-descriptor-for-a-path.md)
- [Without userfaultfd, a stopped writer costs itself or its target](no-userfaultfd.md)
- [Ctrl-C in `init` or `finalize` ended the process without an exception](python-ctrl-c-in-set-up.md)
- [Forks that crashed once the static variables had moved](shmem-forks.md)
- [A wrapped rank that called `_exit(0)` counted as dead](wrapped-quick-exit.md)
- [An error named a rank that lived on](error-names-a-healthy-rank.md)
- [A replacement can start after an abort](late-abort.md)
- [What arrives over TCP can wait for 8 ms](progress-lags-by-8-ms.md)

## Fixed

- [What a program puts around a declared file lost bytes, or stopped its restart](what-lies-around-a-declared-file.md)
- [A wrong greeting crashed the PMIx server, and a wrong libpmix broke MPI](pmix-greetings-and-libraries.md)
- [Choices, former inputs, skipped saves and shots went wrong at their edges](checkpoint-rules-at-their-edges.md)
- [`--resume-step` for a task is forgotten if the survey is stopped before that task's turn](resume-step-of-a-waiting-task-is-forgotten.md)
- [`upgrade` of format 2 drops the command, so a job resumes another command's work](upgrade-gives-a-job-another-commands-work.md)
- [An upgraded inner loop of format 2 starts afresh in silence](upgraded-inner-loop-of-format-2-starts-afresh.md)
- [A save that 0.1 never finished makes `verify` and `export` fail for good](cut-old-save-fails-verify-and-export-for-good.md)
- [A kill in a loop's first save makes `upgrade` fail for good, and the job is refused](upgrade-fails-for-good-after-a-cut-first-save.md)
- [After `upgrade`, a once lost host's disk keeps two old checkpoints, and no save reaches the disks](upgraded-lost-hosts-disk-stays-full.md)
- [The Slurm script, `make install` and `halyard trace` each failed in one setting](three-tools-in-other-places.md)
- [Saves were refused for memory that was free, and a limit went unseen](free-memory-was-misread.md)
- [A drain in an inner loop repeated the outer loop's steps](drain-in-an-inner-loop.md)
- [The deadlines missed a hung save, and ended a healthy set-up](deadlines-and-saves.md)
- [Guests, relays and ranges followed the command line](resized-job-followed-its-command.md)
- [A balanced job could not resume its second loop](balanced-job-could-not-resume.md)
- [A job ended where its new shape should have gone back](new-shape-could-not-go-back.md)
- [A job went wrong on another shape, or on other people's machines](other-shapes-and-machines.md)
- [A job that has shrunk loses its checkpoint with under a third of its machines](shrunk-job-loses-its-checkpoint-with-a-rack.md)
- [A job that shrank left snapshots of two shapes](shrinking-mixed-the-ranks-snapshots.md)
- [A recut swapped two fields, and filled traces with heap memory](recut-took-state-unchecked.md)
- [A Python rank's `sys.exit(3)` is reported as a healthy rank's status 1](python-error-exit-blames-another-rank.md)
- [Work counts as done, or is given up, wrongly](what-counts-as-done.md)
- [A PE that leaves early with 0 is reported as failed to the others, yet the job ends with 0](shmem-pe-that-leaves-early-gives-status-0.md)
- [A cut-off rank that resigns runs on beside its successor](resigned-rank-outlives-a-cut.md)
- [A cut-off rank that sent no bad news was never stopped](exec-behind-a-cut-is-never-stopped.md)
- [Two hosts that were cut apart ended with their relay](draining-the-relay-ends-the-job.md)
- [A warning stopped the rank's network](warning-stops-the-network.md)
- [A rank that was stopped inside `halyard_init` was reported late](stop-inside-init-is-reported-late.md)
- [A job's own beacon changes its declared input](beacon-changes-a-declared-input.md)
- [The new code for files spun in `halyard_finalize`, and aborted when memory was short](finalize-spins-after-a-mismatch.md)
- [A script that ended with `exec` sometimes waited for a minute, and failed](exec-after-a-wrapped-program.md)
- [The watch on files harmed right programs](the-watch-harmed-programs.md)
- [A rehearsal took an earlier run's bytes for its own](rehearsal-on-an-earlier-runs-bytes.md)
- [A restart spoils a file whose writer is static, or that a step reads and writes anew](files-at-a-restart.md#files-that-no-save-saw)
- [One rank cleared the snapshots of the others, and other gaps in the watch on files](snapshots-that-another-clears.md)
- [Rows that steps add to a database or an archive came twice](rows-that-steps-add.md)
- [Totals, static children and Fortran's pipes were wrong](totals-and-static-children.md)
- [Declared files were not those of a calm run](declared-files-were-not-a-calm-runs.md)
- [Puts over a slow, full or damaging link never ended](puts-over-a-slow-link.md)
- [A one-way cut of a full link evicted a healthy rank, though a relay would have helped](one-way-cut-of-a-full-link-evicts-a-healthy-rank.md)
- [A rank that was short of memory corrupted its heap, or aborted](full-memory-on-a-path.md)
- [A wait saw another thread's plain store only after a second](plain-store-is-seen-late.md)
- [A drain succeeded though nothing had been handed over](drains-that-only-seemed-done.md)
- [A shot's loop saved or resumed the wrong state](loops-and-sums-of-shots.md)
- [Inversions and `halyard-rtm` resumed wrongly, or not at all](inversions-fortran-and-examples.md)
- [Fortran saved, restored or wrote an array that the program had freed](fortran-freed-arrays.md)
- [With fortran.md's numbering, `checkpoint export` gave the field of the step before](fortran-manual-exports-the-level-before.md)
- [`halyard-rtm` dropped a model's first depth](rtm-ignores-the-models-first-depth.md)
- [The seismic example refused its next shot on used disks](seismic-refuses-its-next-shot.md)
- [A Devito operator with a Function on a side strip never resumed](devito-function-on-a-subdomain-never-resumes.md)
- [A killed launcher ended a job that had restarts left](dying-launcher-looks-like-an-own-error.md)
- [`--tasks 0100` ran 64 tasks](leading-zeros.md)
- [An empty word was taken for 0, or for no option](empty-words.md)
- [A second small rack lost the checkpoint](second-small-rack.md)
- [A job that had grown died with its first rack](grown-job-and-its-first-rack.md)
- [A shot's loop took another's checkpoint](loops-of-a-shot.md)
- [Heavy damage to the launchers' packets stalled a save, and cost a healthy host its ranks](flips-stall-a-save.md)
- [A flipped bit gave a wrong result, and anyone on the path could read and write a rank's memory](traffic-can-be-changed.md)
- [Waiting tasks whose only disk was lost started afresh in silence](waiting-tasks-start-afresh.md)
- [Drains lost checkpoints that had been saved under other words](drains-and-other-words.md)
- [A job with half of the disks resumed from an old step](one-of-two-disks.md)
- [A later job took the work that `--resume-step` or `--redo` had left](choices-that-were-forgotten.md)
- [Jobs and tools removed checkpoints that were wanted, or named the wrong one](wanted-checkpoints-were-removed.md)
- [A job resumed on inputs that had changed](inputs-that-were-not-checked.md)
- [With `directory_interval_steps`, a job ended without its latest saves](saves-that-skipped-the-directory.md)
- [Two short tables gave a wrong result, and ended a sweep](tables-that-were-too-short.md)
- [A kill just after the `same-work-*` note keeps the permission and loses the `--redo`](kill-after-the-same-work-note-drops-the-redo.md)
- [A choice depended on a launcher, a process or a clock](choices-of-one-launcher.md)
- [An old disk marked a new survey's tasks as done](old-disk-marks-a-new-surveys-tasks-done.md)
- [A drain succeeded though nobody had seen the disk](drain-of-an-unsearched-disk.md)
- [A damaged choice gave way to the branch that the user had left](damaged-choice-gave-way.md)
- [A lost checkpoint was awaited at every restart](lost-checkpoint-is-awaited.md)
- [Stale local disks won over a further shared directory, and the reverse](stale-disks-beside-a-directory.md)
- [A host that was dead at the launch stopped the start, with a spare free](../missing-hosts.md)
- [Containers with published ports neither ran nor said why](../translated-addresses.md)
- [The library's threads had no stack beside large thread-local data](large-thread-local-data.md)
- [Builds that read `oshcc -show` did not link](oshcc-show.md)
- [A sum had other bits on other hosts](sum-follows-the-hosts.md)
- [Survivors could not rejoin after a long set-up](rejoin-after-a-long-set-up.md)
- [An Open MPI job stood still after a restart behind a rejecting firewall](restart-behind-icmp-rejections.md)
- [One reset ended an MPICH job that had restarts](reset-ends-an-mpich-job.md)
- [A group got no error when a notice ended its job](notice-leaves-a-group-standing.md)
- [A repeated cut of all but SYNs was not relayed](second-cut-is-not-relayed.md)
- [A checkpoint counted as on the disks, while one holder had moved its files to memory](repair-onto-disks-is-undone.md)
- [A move at a loop's first call repeated steps](move-at-the-first-call.md)
- [A spare that died as it was chosen used a second restart](dead-spare-uses-a-restart.md)
- [A survey wrote, and judged, its list of done tasks too soon](ledger-judged-too-soon.md)
- [A new job that lost hosts as it began started afresh in silence, or went back](hosts-lost-as-a-job-begins.md)
- [A cut of only the longer packets was not relayed, or not noticed](cuts-of-long-packets.md)
- [A rehearsal passed results that were in a file, or were printed again in a later loop](rehearsal-misses-results.md)
- [A rehearsal repeated no step, and passed a program whose lines a restart doubles](rehearsal-repeats-no-step.md)
- [An inner loop's files of 0.2.0 were restored under another description](old-inner-loop-under-a-new-description.md)
- [After an upgrade, a loop that counts down preferred an old file](upgraded-countdown.md)
- [A migration that resumed was said to start afresh](resumed-migration-is-said-to-start-afresh.md)
- [SEG-Y files whose text or grid put their meaning in doubt were read](segy-in-doubt.md)
- [Small faults of the upgrade, the export, `top` and the examples](small-faults-of-the-tools.md)
- [A get that a failed call had cancelled stopped a healthy group for good](cancelled-get-stops-a-group.md)
- [A checkpoint's error named no rank](closing-names-no-rank.md)
- [Each stopped rank with a pointer put the answer off by 10 ms](stopped-pointer-holders.md)
- [Each rejoin in Python used up a whole heap's addresses](old-heaps-use-up-addresses.md)
- [Sums wrapped around in silence, and a mixed group compared only sizes](sums-that-wrap-and-mixed-types.md)
- [A first put to a rank in a debugger timed out](first-put-to-a-debugged-rank.md)
- [No relay worked once the first of two networks had died](relay-on-one-network.md)
- [The answer was late when a host's own firewall rejected its TCP](own-firewall-rejects.md)
- [An upgrade, a rehearsal and `why` vouched for too much](tools-that-passed-over-a-doubt.md)
- [A relay with a full link cost a healthy rank](busy-relay.md)
- [A healthy process could not rejoin](healthy-process-cannot-rejoin.md)
- [A failed quiet copies gigabytes before it answers](failed-quiet-copies-gigabytes.md)
- [A call on a living rank outlasted its incarnation](call-outlasts-its-incarnation.md)
- [`HALYARD_SAME_WORK` was forgotten by a loop that did not save](same-work-is-forgotten.md)
- [A restart doubled, emptied or lost a file's output, with status 0](files-at-a-restart.md)
- [A machine's crash loses output from before a saved step](output-is-not-synced.md)
- [A save's flush raced with other threads, or missed their output](flushes-beside-threads.md)
- [One member's failed flush broke its group](failed-flush-breaks-the-group.md)
- [Under cProfile every script was one program](python-under-a-profiler.md)
- [Machines with working directories of their own were refused in another order](machines-with-own-folders.md)
- [A resumption on other ranks held whole parts of the earlier job](recut-holds-whole-parts.md)
- [A launcher at its limit of addresses did not say so](launcher-out-of-addresses.md)
- [The event log dropped lines in silence](event-log-drops-lines.md)
- [A lone Open MPI rank's `MPI_Abort` with 256 gave status 0](lone-abort-with-256.md)
- [A refusal caused a restart, which then let the mistake through](refusal-undone-by-a-restart.md)
- [Three more ways in which two commands passed for one](more-holes-in-a-command.md)
- [Inputs that ended oddly, and machines that `--hostfile` gave up](inputs-that-end-oddly.md)
- [One host's stalled mount of the shared directory hung the job](stalled-shared-directory.md)
- [Ranks that had resigned and never exited held the job](resigned-ranks-never-exit.md)
- [A stopped PMIx server hung the job, and one that died in the first start ended it](pmix-server-stopped-or-killed.md)
- [A group's creation timed out at once, after one that had timed out](creation-times-out-at-once.md)
- [Guests that went home threw away unsaved work](guests-discard-unsaved-work.md)
- [Replacements that skipped a checkpoint object got its state in the next one like it](like-objects-change-places.md)
- [Groups that had lost nobody were not told of a restart, and were ended without one](closing-and-other-groups.md)
- [A resumed group starts afresh, with only a warning, if the host with its files is lost in the set-up](host-with-files-lost-in-set-up.md)
- [A job ends with status 0, though a crash has interrupted its last save](death-in-the-last-save.md)
- [Two gaps in the search of other machines for files](gaps-in-the-search.md)
- [A cut-off rank acted after the others took it to have stopped](acts-after-it-is-written-off.md)
- [A drain of host 0 ended a job whose rank 0 had read an input that could not be copied](drain-loses-the-input.md)
- [A replacement of rank 0 read an input file that had been rewritten](input-file-rewritten.md)
- [Fortran's constant empty list of fields exchanges them all](fortran-empty-list.md)
- [A replacement in an OpenSHMEM program that never recovers passed every barrier](shmem-replacement-skips-barriers.md)
- [A lost step's write became part of a replacement's initial state](write-before-a-replacements-loop.md)
- [A replacement began a later loop without the earlier one's result](later-loop-starts-wrong.md)
- [A checkpoint of symmetric memory mixed two steps](snapshot-mixes-steps.md)
- [One crash just after a loop ends the job, if the next loop's group has another list](next-loop-has-another-list.md)
- [An inner loop that runs again after a failure is refused](inner-loop-runs-again.md)
- [A drain during a long set-up left an earlier job's files behind](drain-in-set-up.md)
- [A drain that crosses the end of `halyard_finalize` fails the job](drain-as-the-job-finalizes.md)
- [A drain took away an earlier job's files that a rank had yet to ask for](drain-takes-an-earlier-jobs-files.md)
- [A job that has only machines which had crashed resumes from an old step](files-on-absent-machines.md)
- [A job that is refused a checkpoint moves its files](refused-job-moves-files.md)
- [A job deleted, moved or restored files that were not its own](files-of-other-work.md)
- [A job resumed from an old step, and deleted the latest](furthest-work-passed-over.md)
- [A drain did not hand on the list of done tasks](drains-lose-done-tasks.md)
- [The Slurm script requeued a whole array](requeue-of-an-array.md)
- [Two calls waited for news that never came](calls-that-nothing-wakes.md)
- [A put hung, or a cut was not relayed, while its bytes were unsent](data-that-cannot-leave.md)
- [Local disks with the documented room filled, and a full one stopped a job](disks-that-stayed-full.md)
- [A backup of a local disk was overwritten, or passed though it lacked files](backups-of-local-disks.md)
- [A job gave up though each incarnation had saved](new-loop-counts-as-repeated.md)
- [Files that other groups had left filled a local disk of the documented size](files-of-other-groups.md)
- [A move of a group that had finished its loop failed the job](finished-group-moved.md)
- [In C and Fortran, symmetric levels were restored into other places at different members](followed-symmetric-levels.md)
- [A survey ended with 0 and no image](survey-with-no-image.md)
- [The examples misread or replaced unusual SEG-Y files](unusual-segy-files.md)
- [A rehearsal passed though its own restart had printed a wrong result](rehearsal-passes-a-changed-result.md)
- [An export gave another time level](export-of-another-level.md)
- [An export gave wrong values from a compressed part](export-of-a-compressed-part.md)
- [A saturated host's shards went to hosts that had no room for them](relief-without-room.md)
- [The upgrade corrupted format 1 if a pointer came before a grid, and could not be repeated](upgrade-with-a-pointer-before-a-grid.md)
- [Replacing a file lost its mode, its name at a power cut, or room on the disk](replacing-a-file.md)
- [A program that trapped underflow died in the library](underflow-in-the-library.md)
- [Cleaning up after a failure gave a slower member zeros, or stale strips](memory-that-a-peer-still-uses.md)
- [In C and Fortran, a failure in the middle of a swap restored two levels into one array](pointers-on-one-array.md)
- [A checkpoint saved the address of an allocatable component](fortran-allocatable-component.md)
- [Fortran refused a plain variable for what had been there before](fortran-old-descriptor.md)
- [Members that made a group alone gave it different ids](groups-made-alone-differ-in-id.md)
- [Under other launchers, groups that came back on each other's machines began again in silence](groups-under-other-launchers.md)
- [A host that is lost just as the job begins was not replaced](host-lost-as-the-job-begins.md)
- [A host that falls silent before it has been heard is noticed late](late-answer-in-init.md)
- [A job ends if a host is lost while no rank is left to notice](no-rank-left.md)
- [Two moves of one index while a rank was paused left no rank in the job](two-moves-in-a-pause.md)
- [A quiet passes over a lost put once another thread has recovered](quiet-after-another-threads-recovery.md)
- [A Python checkpoint depended on every grid that had not been closed](python-grids-left-open.md)
- [A Python restore left swapped private levels in other arrays than at the save](python-private-levels.md)
- [Python exchanged the values of levels that the program had just filled again](python-levels-filled-again.md)
- [A second `halyard drain` of a cut-off host waits for it](second-drain-of-a-cut-off-host.md)
- [A group that one member refused to make was taken for its next](refused-creation.md)
- [An exchange that one member refused, and did not repeat, shifted the rest](refused-exchange.md)
- [A replacement joined the wrong job](replacement-in-a-later-job.md)
- [The seismic example took a model in time for one in depth](seismic-model-in-time.md)
- [Replacements made other teams than the survivors had, and the job hung](shmem-teams-differ.md)
- [An OpenSHMEM replacement still passed every barrier, if failures were returned or Fortran was linked](shmem-never-recovers.md)
- [The checkpoint loop's recovery left OpenSHMEM's locks held and its teams broken](shmem-after-the-loops-recovery.md)
- [One crash just after a loop ended the job, if each shot had its own grid or group](objects-between-loops.md)
- [A save of a large state answered a failure late](snapshot-copies-gigabytes.md)
- [After a crash, a recovery did not learn that a member had destroyed the group](recovery-misses-a-destroy.md)
- [A checkpoint's step waits for the other members, though it saves nothing](step-waits-for-a-poll.md)
- [An evicted process that ended with no exit handlers took its shards with it](exit-at-an-eviction.md)
- [A notice while the whole network was down ended the job](notice-in-an-outage.md)
- [A spare that took over just as the job started afresh never found the other ranks](notice-as-the-job-starts-afresh.md)
- [A spare whose ranks could not join ended a job that would have lived without it](spare-whose-ranks-cannot-join.md)
- [An exit with an error at one Python rank hung a job of three or more](python-exit-with-an-error.md)
- [With step numbers that count down, old files on local disks were restored in silence](steps-that-count-down.md)
- [Python restored symmetric levels into other places when the heap had another size](python-places-in-another-heap.md)
- [A Python state with levels and views of them was restored wrongly](python-views-of-levels.md)
- [One retransmission whose report went missing was taken for loss](one-missing-report-is-loss.md)
- [One machine with a smaller heap failed every recovery](smaller-heap-fails-recovery.md)
- [After a recovery, OpenSHMEM teams of the same PEs were taken for each other](shmem-teams-paired-by-order.md)
- [One crash as a loop on a child group ended made the recovery repeat for ever](loop-called-again-forgets-its-end.md)
- [A loop's first call wiped a put that had landed while it waited](first-call-wipes-a-put.md)
- [A drain to a spare whose disk was full lost a group's only files](drain-to-a-full-disk.md)
- [`halyard drain` succeeded while the machine still had a group's only files](drained-too-soon.md)
- [A short cut of a drained machine lost its group, and the drain succeeded](drained-machine-out-of-reach.md)
- [`halyard drain` succeeded for a host that was lost before it had handed over](drain-of-a-lost-host.md)
- [While one member's disk was full, drains took away the files of a group on several hosts](drains-beside-a-full-disk.md)
- [A store with a slow disk had a healthy host replaced](backlog-blames-a-healthy-host.md)
- [A fetch kept to the first host that had offered a copy](fetch-keeps-its-first-source.md)
- [A repair that could not end hung a drain, or hid a loss](repairs-that-cannot-end.md)
- [Two hosts and a spare ended if a host died before the spare had its vote](host-lost-before-the-spares-vote.md)
- [One stalled disk failed a resumption, or hung a launcher](stalled-disk-fails-a-resumption.md)
- [Departures evicted each other, and cached files counted as used memory](small-counts-in-the-launcher.md)
- [A drain during a cut let a needed disk go](leaver-beside-a-cut.md)
- [Two gaps in Paxos](gaps-in-paxos.md)
- [A job that was ended host by host put its last save on two disks](last-save-on-two-disks.md)
- [A drain command took a later one's answer](drain-takes-anothers-answer.md)
- [The save for a notice cost the checkpoint before it](new-save-beside-a-hand-over.md)
- [Restarts stayed on a host where they kept failing](failed-starts-stay-on-a-host.md)
- [A file on a host's own disk kept the job on a broken host](local-file-holds-a-broken-host.md)
- [A rank that could not be killed held everything up](unkillable-rank.md)
- [A job whose checkpoints get new names restarted for ever](new-names-restart-for-ever.md)
- [A rank's own child made its host look slow](helpers-look-like-foreign-load.md)
- [Lost hosts used up the restarts of a healthy job](lost-hosts-use-up-restarts.md)
- [A task that waited for room killed its healthy ranks](waiting-task-kills-its-ranks.md)
- [Votes were dropped, or left with hosts that had gone](votes-were-dropped.md)
- [One host with a stalled disk or a bad link failed every save](sick-holder-fails-every-save.md)
- [An accepted job had no descriptors left to save](no-descriptors-to-save.md)
- [A drain never returned beside a full disk](drain-never-returns.md)
- [A pool's first hosts held the checkpoints of all that joined](first-hosts-hold-everything.md)
- [A slow disk or a suspension used up a store's deadlines](busy-store-counts-as-lost.md)
- [A restore flooded a slow link, and gave a whole checkpoint up](slow-link-loses-a-checkpoint.md)
- [A host that relayed shards was called sick](relay-was-called-sick.md)
- [A move just after a whole group had crashed left its only files behind](move-after-a-crash.md)
- [A notice just after `halyard_finalize` failed the job](notice-after-finalize.md)
- [An admission with no address crashed its readers](admission-with-no-address.md)
- [A checkpoint's calls waited for ever for a member that had finalized](checkpoint-waits-for-a-finalizer.md)
- [A thread that was told late of a lost reply ended the checkpoint loop](loop-ends-on-a-late-report.md)
- [A replacement joined the wrong loop unseen, if each shot made its group anew](loop-of-an-earlier-group.md)
- [A replacement could not reach a rank that was replaced before it](outsider-replaced-earlier.md)
- [A launcher replaced no rank while the disk of its event log stalled](stalled-event-log.md)
- [A host that had healed was blamed for the next host's cut](healed-host-is-blamed.md)
- [With `--mixed`, a rank that moved was run with another host's command](mixed-commands-moved.md)
- [A wrapper's next command was let in as the replacement of its first](wrappers-next-command.md)
- [A group began again at step 0, though the spare with its files had been started first](early-spare-unheard.md)
- [One broken spare ended a job that would have lived with none](broken-spare-ends-the-job.md)
- [An outer launcher's variables were taken for the inner one's](inherited-launcher-variables.md)
- [A restore that was waiting for its own disk was answered when the disk answered](restore-on-a-stalled-disk.md)
- [A second move in the replacements' set-up lost a checkpoint that was still on offer](second-move-in-set-up.md)
- [A job on a shared directory did not ask the spares that it had gone on to](spares-without-the-shared-directory.md)
- [The end of a loop took another thread's exchange for a step](other-threads-exchange-taken-for-a-step.md)
- [A backup that was copied in beside damaged checkpoints was never tried](backup-never-tried.md)
- [A notice to the last hosts with ranks ended the job, though spares were free](notice-to-the-last-hosts.md)
- [A rank that was stopped before the ranks had met was never replaced](paused-before-the-first-init.md)
- [The status was 0 though the last output had no reader](last-output-had-no-reader.md)
- [`halyard why` was certain of a deadlock among waits with timeouts](timed-waits-called-a-deadlock.md)
- [A drain ended a job in which one host had no `--restarts`](drain-beside-a-host-without-restarts.md)
- [`oshrun` shared its variables with the program](oshrun-shares-variables.md)
- [A put or a get within one rank smeared its first element](transfer-onto-itself.md)
- [A reduction whose buffers overlapped in part was wrong](reduction-into-its-own-input.md)
- [Nothing was saved if the steps began again within each interval](short-passes-never-saved.md)
- [A notice was forgotten when the program's next job began](notice-between-jobs.md)
- [Two groups that began in the same microsecond had one lineage](groups-share-a-lineage.md)
- [A thread that blocked with the agent's lock cost the wrong rank](blocked-library.md)
- [A send took away a SIGPIPE that the program had blocked](blocked-sigpipe-taken-away.md)
- [A broadcast wrote to its root's buffer](broadcast-writes-to-root.md)
- [`halyard check` drained a job that hung, and did not end it](check-drains-a-hung-job.md)
- [`halyard check` died of its own signal, and made no report](check-dies-of-its-own-signal.md)
- [`halyard check` exited with 0 though its report could not be written](check-loses-its-report.md)
- [`halyard check` took a wait for its own disk for a late answer](check-waits-for-its-disk.md)
- [A checkpoint object that was destroyed in a broken group kept its addresses](checkpoint-keeps-addresses.md)
- [A child group became usable again without a recovery](child-group-unbreaks.md)
- [A forked child kept a dropped handshake open](child-holds-a-handshake-open.md)
- [A group whose parent had been destroyed could never recover](child-of-a-destroyed-parent.md)
- [A rank whose standard output was closed printed into its shared memory](closed-standard-descriptors.md)
- [A context that was destroyed twice was freed twice](context-destroyed-twice.md)
- [Creations with different lists waited for 60 s though nothing could happen](creation-waits-out-a-standstill.md)
- [A job that was suspended lost a rank when it ran again](ctrl-z-twice.md)
- [`halyard why` called a deadlock certain that another thread could break](deadlock-that-a-thread-breaks.md)
- [Members that waited for each other in different calls hung](deadlocks-between-calls.md)
- [Destroying a checkpoint object hid the failure of its last write](destroy-hides-a-failed-write.md)
- [A destroyed group's message reached the next group, and a broken group's memory never came back](destroyed-group-messages.md)
- [A destroyed group left a record behind](destroyed-groups-leave-records.md)
- [A host that lost the shared directory saved under its mount point, and the good checkpoints were removed](directory-unmounted.md)
- [The replay check ended a correct job whose step numbers began again in each pass](replay-check-and-passes.md)
- [A cut between two ranks whose only common group had been destroyed evicted one](destroyed-groups-tie-ranks.md)
- [A process that woke after its verdict could still get, and quiet](direct-calls-after-the-lease.md)
- [A drain's unfinished save hid the checkpoint before it](drain-save-hides-checkpoint.md)
- [Root's `halyard drain` wrote to a file that another user chose](drain-writes-any-file.md)
- [A drain repeated the steps of a slower group](drains-repeat-steps.md)
- [Destroying a checkpoint object waited for a stalled disk](destroy-on-a-stalled-disk.md)
- [A shared directory deleted a backup that held more work](further-backup-is-deleted.md)
- [Drains were promised the same room, or moved ranks that cannot be replaced](drains-share-room.md)
- [One launcher reports the echo of a signal](echo-of-a-signal.md)
- [The secret could silently be empty](empty-secret.md)
- [A job whose launchers were all signalled could not do without one of its disks](every-launcher-signalled.md)
- [A cut that spread cost healthy hosts, and with them the checkpoint](evicted-process-loses-its-shards.md)
- [Two ranks in different halo objects were told only once the whole job stood still](exchanges-in-different-orders.md)
- [A failed local peer cost memory, addresses and seconds](failed-peers-memory.md)
- [One death at the end of a loop ended the job](failure-between-loops.md)
- [A failure while ranks were on their way counted together with the move](failure-in-drain.md)
- [A wrapper held up a job whose rank had failed](faults-inside-wrappers.md)
- [A direct signal passed a fence](fence-between-routes.md)
- [Ranks got each other's blocks, and arrays were exchanged](files-of-other-layouts.md)
- [One run restored or removed another's files](files-of-other-runs.md)
- [A job resumed from an old step, though its newest files were whole on its own machines](files-on-other-machines.md)
- [Two jobs, groups or loops shared files, and a replaced process could change them](files-shared-unawares.md)
- [A file that was away, or one failed read, cost the good files](files-taken-for-absent.md)
- [A first contact across a cut took 60 s, and idle shard holders were evicted](first-contact-in-set-up-and-saves.md)
- [`NewGroup.ThatTimesOutGivesItsAddressesBack` failed now and then](flaky-addresses-back.md)
- [A briefly stopped rank was killed with no error, which failed `audit.Trials`](briefly-stopped-rank-is-not-told.md)
- [Tests that depended on the speed of their cores](flaky-on-starved-cores.md)
- [`bench.Failures` counted the harness's own delay as a late answer](flaky-bench-failures.md)
- [`Unreplaced.NoReplacementComes` failed now and then](flaky-no-replacement-comes.md)
- [The audit failed a rank that was making no call when its host was cut off](flaky-passive-rank.md)
- [Two tests of returning hosts failed now and then](flaky-returning-hosts.md)
- [Tests of moves and of tasks took a process for another incarnation's](flaky-moves-and-tasks.md)
- [Tests that stop a child failed when the shell that started them exited](flaky-stopped-children.md)
- [Two checkpoint tests took the pace of background saves for granted](flaky-counted-saves.md)
- [The thread sanitizer reported races on a new io_uring ring](ring-in-a-moved-page.md)
- [A full link cost a host whose launcher was heard but not answered](launcher-stuck-one-way.md)
- [`halyard check` called a true report of a failed start false](judge-lacks-a-starting-host.md)
- [Another user's status page could crash root's tools or a launcher, and write to the terminal](forged-status-pages.md)
- [Fortran kept the address of a temporary](fortran-component-sections.md)
- [Fortran arguments that meant something else](fortran-misread-arguments.md)
- [Old Fortran programs crashed on the new library, which had the same name](fortran-soname.md)
- [A Fortran member could not broadcast or gather with a member in C or Python](fortran-with-c.md)
- [A machine that had just booted made the whole job take the network to be congested](freshly-booted-machine.md)
- [After a return to the earlier version, its newer checkpoints were passed over](going-back-a-version.md)
- [An evicted member's collective call succeeded](grace-after-eviction.md)
- [A pause of half of a small job's ranks lost the checkpoint](half-of-the-ranks-pause.md)
- [No spare took over when half of the voters were lost](half-of-the-voters.md)
- [Heap blocks kept their memory after halyard_finalize](heap-kept-after-finalize.md)
- [A host that was lost in the start-up, just before its hub, was not replaced](host-and-hub-lost-in-start-up.md)
- [A host that was lost during start-up ended the job](host-lost-during-start-up.md)
- [A host that was cut off as the job began never started its ranks](host-misses-the-beginning.md)
- [A host that lost TCP had its healthy partner evicted](host-that-passes-no-data.md)
- [A host was lost before its ranks had been heard](hub-lost-before-its-first-heartbeat.md)
- [A rank in no group had a working group's member evicted](idle-cut-from-a-rank-in-no-group.md)
- [A creation waited for a member that had finalized](creation-waits-for-finalize.md)
- [A recovery paired halo objects that did not belong together](halo-objects-paired-wrongly.md)
- [The minimum or maximum of a quiet NaN ended a program that traps invalid operations](nan-traps-in-a-reduction.md)
- [A creation that a crash interrupted at one member passed for a destruction](interrupted-creation-looks-destroyed.md)
- [A Python program with no standard output did not finalize](python-closed-stdout.md)
- [An uncaught Python exception hung the job, if another thread of that rank was waiting](python-exception-beside-a-thread.md)
- [A Python member's restore wiped the put of a member in C](python-restore-wipes-a-put.md)
- [A host that lost TCP to all its observers kept its place](no-witness-left.md)
- [A rank that was one descriptor short blamed a neighbour](one-descriptor-short.md)
- [Launchers' notes of earlier jobs were never removed](notes-accumulate.md)
- [A recovery by another thread changed the cells that a grid was unpacking](recovery-during-unpacking.md)
- [An interrupted creation lost its addresses](interrupted-creation.md)
- [The job ended while a spare was free](job-ends-with-a-spare-free.md)
- [Replacements never found the last members of a large job](joiners-never-find-the-job.md)
- [A kept inbox pointer went stale](kept-halo-pointers.md)
- [`seismic.KillsDuringCheckpoints` came near its time limit](kills-during-checkpoints.md)
- [The Kubernetes recipe put the secret on a command line](kubernetes-secret-in-argv.md)
- [A crash during a drain ended a small job, and lost its checkpoint](last-rank-dies-in-a-move.md)
- [A large operation starved behind small ones](large-operation-starves.md)
- [A process that only waited was answered late after a second fault](late-answer-to-a-second-fault.md)
- [A second cut started a waiter's 3 s again](late-answer-to-a-waiter.md)
- [A job that had finished failed, after a cut that had long healed](late-join-displaces-a-host.md)
- [Launchers ended with different statuses](launchers-disagree-at-the-end.md)
- [Frames that had waited through a pause renewed the lease](lease-from-old-frames.md)
- [Behind a long queue, paths were replaced for ever](slow-paths-replaced-for-ever.md)
- [On a cold network, witnesses outweighed the broken pairs](witnesses-on-a-cold-network.md)
- [A process was replaced while it still acted, on the word of a probe that never reached it](lease-proved-by-a-late-probe.md)
- [What was left of a job kept the next from starting](leftovers-of-an-earlier-job.md)
- [The reported level left no majority](level-needs-a-majority.md)
- [A library and a launcher of different versions waited for each other](library-of-another-version.md)
- [Waits that listed their neighbours hung a recovery](listed-waits-hang-recovery.md)
- [A lone guest was given more shards than it had room for](lone-guest-holds-too-much.md)
- [A long core dump failed the recovery](long-core-dump.md)
- [A long cut fails a job whose failure timeout is longer still](long-cut-fails-a-patient-job.md)
- [Deadlocks of three calls, through a wait for a word, or among several threads hung](longer-deadlocks.md)
- [A host that was lost at the end counted as done](lost-host-counted-as-done.md)
- [Ranks on the majority's side of a cut put themselves out](majority-rank-gives-up.md)
- [A rank's move to its own core could undo a change of affinity](move-undoes-affinity.md)
- [Moves lost checkpoints](moves-lose-checkpoints.md)
- [A drain never returned, and a group could stand still for ever](moves-that-never-end.md)
- [No coordinator acted, though most hosts lived](no-coordinator-acts.md)
- [A lack of memory recovered for ever](no-memory-loop.md)
- [An object was made though there was no handle for it](object-without-a-handle.md)
- [A group on one host was moved away from its only checkpoint](one-host-group-moved.md)
- [Both sides of a cut ran on](one-side.md)
- [One busy socket could hold back the rest](one-socket-holds-back-the-rest.md)
- [Running out of memory gave wrong bytes, hangs and aborts](out-of-memory.md)
- [A job resumed from another user's file](planted-checkpoint.md)
- [Another user's link led a job to the checkpoints of its user's other run](planted-link-to-a-directory.md)
- [A restart resumed a state that two programs of a script had saved together](two-programs-in-one-checkpoint.md)
- [A followed allocatable that had grown was saved in part](followed-array-of-another-size.md)
- [A program whose members could never meet at a save got only warnings](symmetric-state-never-saved.md)
- [A job that restarted lost its directory to a second job, or to a removal](claim-between-incarnations.md)
- [The first rule for commands took too much for the same, and too much for another](folders-and-copies-of-a-command.md)
- [Only one of two equal grids was cut anew](one-of-two-grids-recut.md)
- [A resized job was kept out of its own directory](resized-job-and-its-directory.md)
- [A lone rank with a file could not grow, and cuts for no grid passed](left-in-resizing.md)
- [An object whose name had the job's size started afresh in silence](name-with-the-size.md)
- [An inner loop restored the state of another loop's](inner-loop-of-another-loop.md)
- [Ranks restored each other's blocks, or refused their own](blocks-dealt-by-other-hosts.md)
- [Padding was dropped by a resumption on other ranks](padding-dropped-by-a-recut.md)
- [Rounded results changed with a recut](rounding-after-a-recut.md)
- [A process that rejoined before the first save computed on a later state](rejoin-before-the-first-save.md)
- [After a rejoin, a finished loop was repeated on a later loop's state](finished-loop-after-a-rejoin.md)
- [A restore copied a part from the disk unchecked](part-read-unchecked.md)
- [A save counted though it had not reached its disk](saved-but-not-on-the-disk.md)
- [A shared directory misjudged its mounts, and made a name look absent](mounts-and-cached-names.md)
- [A move to a spare with another build began at step 0](first-member-with-another-build.md)
- [A write to a tracked array that was not named was missing from a save](unnamed-write-to-a-tracked-array.md)
- [A pointer's holder that was not killed could still store after the error](pointer-holder-that-is-not-killed.md)
- [Stores through a pointer landed after the error](pointer-stores-after-the-error.md)
- [Small faults of the Python package](python-small-faults.md)
- [Devito resumed another run's state, or resumed with other bits](devito-wrong-resumptions.md)
- [Ctrl-C did not end a blocked call under asyncio](python-ctrl-c-under-asyncio.md)
- [Python members read each other's bytes as other values](python-reinterpreted-values.md)
- [A Python restore gave back a plain array for a subclass](python-restore-drops-the-class.md)
- [A Python restore wrote into the wrong arrays](python-restore-aliases.md)
- [Python took unfinished work, or another program's, for its own](python-run-and-program-name.md)
- [Reading a halo's strip after finalize crashed Python](python-strips-after-finalize.md)
- [A component of an allocatable array, given as a field, moved the program's array or named another component](fortran-component-moves-the-array.md)
- [A Ctrl-C that had been caught interrupted the next call](python-ctrl-c-twice.md)
- [A Python rank lost its open files when its finalize at exit failed](python-exit-loses-files.md)
- [A store through `shmem_ptr` passed a fence](store-passes-a-fence.md)
- [Symmetric levels that swap were restored into other places at different ranks](python-symmetric-levels.md)
- [Python's wait_all forgot what it had seen](python-wait-all.md)
- [Python members could no longer share a group with members in C](python-with-c.md)
- [A quiet succeeded over a get that was never filled](quiet-over-a-lost-reply.md)
- [Healthy ranks in namespaces of their own were declared failed](ranks-in-containers.md)
- [A recovery accepted heaps that differed, and a free did not wait](recovery-heap-layout.md)
- [Messages of abandoned recoveries stayed in the mailbox](recovery-messages-leak.md)
- [A call that one member refused, or that named no group, put it one call behind](refused-collective.md)
- [Another user could stand between two ranks, at an address that both hosts have](relay-at-a-shared-address.md)
- [A stranger could relay the rendezvous, and then read and change puts](rendezvous-relay.md)
- [A link that reorders packets was taken for one that loses them](reordering-taken-for-loss.md)
- [A replaced host's launcher reports its old failure, though the job ends well](replaced-host-keeps-its-failure.md)
- [A replacement numbered a group differently](replacement-other-group-id.md)
- [Rank 0's replacement read an empty input, or another](replacement-reads-another-input.md)
- [Repeated questions for rank 0's input overwhelmed its launcher, or a slow link](input-questions-pile-up.md)
- [A founder that missed the roster was not shown the job that needed its vote](founder-misses-a-cut-off-job.md)
- [One damaged byte left no room for any later save](room-beside-a-damaged-checkpoint.md)
- [One death during a write filled the disk for good](room-for-three.md)
- [A SEG-Y model was taken for a regular grid though its headers said otherwise](segy-irregular-grid.md)
- [A SEG-Y model with no sample interval took the spacing along x in silence](segy-without-an-interval.md)
- [Each MPI task waited a minute at a cut that was known](tasks-at-a-known-cut.md)
- [Halyard ended the PMI session that MPI had begun](pmi-session-of-mpi.md)
- [The seismic example called valid files of SEG-Y's revision 2 broken](segy-revision-2.md)
- [The seismic example ignored CDP numbers](seismic-cdp-order.md)
- [The seismic example opened its pipe again after a recovery](seismic-pipe-written-twice.md)
- [The seismic example shifted its traces](seismic-time-zero.md)
- [A failure during set-up, or `halyard_connect` in a replacement, ended the job](set-up-after-a-failure.md)
- [A destroyed team or context was a dangling pointer](shmem-destroyed-handles.md)
- [OpenSHMEM calls in exit handlers](shmem-exit-handlers.md)
- [shmem_global_exit lost buffered files](shmem-global-exit.md)
- [OpenSHMEM jobs lost files and errors at their end, and misread constants](shmem-last-words.md)
- [A checkpoint cut a masked array off from its views](mask-cut-from-its-views.md)
- [Two hangs in OpenSHMEM's locks](shmem-locks.md)
- [SHOMS did not end on TCP](shoms-on-tcp.md)
- [A fenced writer could strand a sleeper](sleeper-stranded-by-a-fenced-writer.md)
- [The grace for a slow route never ended](slow-first-contact.md)
- [When every rank was replaced, the first could take half a minute to admit itself, or never did](slow-restart-of-every-rank.md)
- [Slower steps stopped the checkpoints, and a member that ended early hung the job](slower-steps.md)
- [Launchers and spares that never ended](spares-that-never-end.md)
- [From an interactive shell, `srun` ran a whole job on every node](srun-from-an-interactive-shell.md)
- [Replacements were told that nothing had been saved](start-for-lost.md)
- [Strangers took all of a launcher's descriptors, and it could not replace a rank](strangers-at-several-hubs.md)
- [Any user of the host could hang a rank, or keep jobs from starting](strangers-on-unix-sockets.md)
- [A few connections ended a job that was short of descriptors](strangers-take-last-descriptors.md)
- [A thread that was stuck inside a call held up its peers for 60 s](stuck-library.md)
- [A sync passed for a barrier](sync-passes-for-barrier.md)
- [A spare's admission cost the survivors their majority](takeover-evicts-survivors.md)
- [Finalizing at exit freed the library under another thread](threads-in-calls-at-exit.md)
- [Threads could lose or mix a trace's entries](threads-lose-trace-entries.md)
- [Two wrong reports about drains](tools-on-drains.md)
- [A restore renamed a torn copy over the file that it had read](torn-copy-replaces-a-file.md)
- [Every rank ran twice](two-jobs-in-place-of-one.md)
- [A wrapper hid a failure after finalize](failure-after-finalize-in-a-wrapper.md)
- [The launcher missed the status of a wrapped program that had just ended](status-missed-as-a-process-ends.md)
- [A program in another process group outlived its rank](ranks-in-other-process-groups.md)
- [In a new namespace each rank was a job of one](jobs-of-one-in-a-namespace.md)
- [Ranks ran beside the next incarnation](ranks-outlive-the-lease.md)
- [Old and new ranks ran side by side, in three ways](incarnations-overlap.md)
- [A library that gets no processor time is waited for](starved-library.md)
- [A transfer's error names a survivor that has just exited](transfer-names-a-survivor.md)
- [A rank that was stopped after finalize held the job](stopped-after-finalize.md)
- [Aborts that ran on, ended too much, or were lost](aborts-that-were-misjudged.md)
- [A rank sent its abort only to each host's first address](abort-notice-at-one-address.md)
- [Rank 0 got another input, or none, after a restart](another-input-after-a-restart.md)
- [Status 0, though output was missing](output-that-was-not-delivered.md)
- [A disk that was full for a moment lost output, with status 0](output-on-a-disk-that-was-full.md)
- [A firewall's refusal was taken for an exit](refused-calls.md)
- [Wrapped ranks outlived a launcher that was killed with its guard](killed-guard.md)
- [A killed rank's helper wrote beside the next incarnation](helper-outlives-its-rank.md)
- [The launcher mixed up a script's programs](programs-of-one-script.md)
- [Wrapped programs got a signal twice, or no grace](signals-under-wrappers.md)
- [A long notice was cut short](long-notice.md)
- [A restart failed once rank 0 had read from an open pipe](open-pipe-fails-a-restart.md)
- [The launcher's note could be missing, with no word](note-was-not-synced.md)
- [A returning spare never asked the rendezvous](returning-spare.md)
- [The rendezvous took a rank's port](rendezvous-takes-a-ranks-port.md)
- [A takeover during start-up gave the launchers two tables, and the job hung](two-tables-at-the-start.md)
- [A host that did not list its files was taken to have none](unanswered-listing.md)
- [A relay could make a hub buffer 256 MiB](unproved-length.md)
- [A spare's bad disk ended a job whose checkpoint was whole in memory](unusable-directory.md)
- [A process that woke called a peer silent without asking it](verdict-on-waking.md)
- [A wait for any condition passed over an earlier one that held](wait-any-passes-over-a-word.md)
- [A replacement waited for ever after the others had left](waits-after-the-job-has-left.md)
- [Waits for a rank in `halyard_finalize` never ended](waits-on-finalized-ranks.md)
- [After a recovery of the world, a cut between two groups evicted a member of one](world-recovery-ties-groups-together.md)
- [A process that woke after its verdict applied a dead incarnation's signals](write-after-replacement.md)
- [A writer that was stopped inside a put cost itself, or its target](writer-stopped-inside-a-put.md)
- [Status 0 from a job that never ran, failed, or lost its output](zero-from-launchers-that-did-not-know.md)
- [A healthy group's quiets failed for ever, for a rank of another group](quiet-fails-for-an-outsider.md)
- [A rank that polled many words never learnt that their writer was recovering](polls-miss-a-recovery.md)
- [A job resumed from an old step, though both of its machines had a note](note-beside-an-unmarked-file.md)
- [A launcher that was built with ThreadSanitizer stopped hearing signals, and never exited](deaf-launcher-under-thread-sanitizer.md)
- [A host that came back just as the job ended missed the end, and failed a minute later](late-spare-misses-the-end.md)
- [Local files were moved, removed or left unrepaired before any rank had accepted them](files-before-acceptance.md)
- [A host that came back just before the end missed it](return-at-the-end.md)
- [After a restart, an inner loop began from another state](inner-loop-starts-otherwise.md)
- [A disk that was away undid `--redo`](redo-and-an-absent-disk.md)
- [Long shots that took turns with short ones were never saved](long-shots-taken-for-short.md)
