# Status 0, though output was missing

**Found by** a model tester of 3db911ab, whose part was the operator's tools, and others whose parts were resumption, tasks and the launcher. Scripts: `hostfile-cuts-off-output-on-a-slow-link`, `hostfile-drops-the-result-at-a-short-cut`, `resumed-survey-never-prints-output-that-was-lost`, `restart-joins-two-lines`, `notice-with-a-stalled-reader-never-ends`.

**How it showed.** Under `--hostfile`, a result on a slow or stalled link was cut off, with status 0. Tasks whose output had met a full disk were done. A new process's first line was joined to a dead one's last. A launcher that had left waited for ever for its reader. The event log lost lines with no word.

**Cause.** Output counted as written once ssh had it, or once the write had failed. A line belonged to a rank, and not to a process. A leaver had no deadline.

**Fix.** The command sends receipts for the standard output that it has written, or failed to write, and a rank has finished only when they cover it. A break before that is the loss of a host. An abort with status 0 waits for no receipt, so a machine that is lost after one makes the status 1.
A task during which output was lost has failed. A leaver keeps to its notice. The event log's first loss draws a warning.

**Test.** `hostfile.Delivery`, `launch.Delivery` and `launch.Families`.

**Cost.** One round trip over ssh before a job or a task that prints has ended. The standard error has no receipts.
