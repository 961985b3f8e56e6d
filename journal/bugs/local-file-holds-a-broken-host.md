# A file on a host's own disk kept the job on a broken host

**Found by** [the last check](../last-check.md), at 9837de8f.

**How it showed.** The program stopped starting on one host, and a spare was free. All five restarts were made on that host within a second, and the job ended, with its checkpoints in memory.

**Cause.** A rank that has a declared file on its host's own disk is never moved unasked, since that puts the file in doubt. That rule also overrode [the one for failed starts](failed-starts-stay-on-a-host.md).

**Fix.** The file holds its ranks until five starts in a row have failed there, or two and the next is the job's last. The job then goes on elsewhere, names the file, and ends with 65.
Moving after two, as for any other host, would spoil a file for a program that merely crashed twice.

**Test.** `FailedStarts.ALocalFileHoldsItsRankUntilTheLastRestartOrTheFifthStart` in `record_rules`.

**Cost.** A program that fails that often by itself, and then works, has its file in two parts.
