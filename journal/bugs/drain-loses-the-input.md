# A drain of host 0 ended a job whose rank 0 had read an input that could not be copied

**Found by** a tester of the operator's tools.

**How it showed.** Rank 0 had read from a pipe that was still open, or from a file of 20 MB on four hosts. `halyard drain 0` reported success. The replacement was given up as soon as it read, and the job ended, with its checkpoint in memory.

**Cause.** Nothing that plans a move knew of [the input](replacement-reads-another-input.md).

**Fix.** The host of rank 0 reports whether that rank has read an input of which the others have no copy, and each launcher gives the digest of its own, if that is a large file. A drain, or a move of a slow host,
has room only if the machine that would take rank 0 has the same. Otherwise it is refused, and disturbs nothing.

A tester of this fix edited the shared file after the spare had taken its digest. A drain is now also refused once host 0's file has a new time of modification, even from `touch`. An edit that keeps that time is not noticed.

**Tests.** In `launch.Input`, the two cases whose replacement cannot have the input now demand that the drain is refused. They then send SIGTERM, and demand the same error as before.

**Cost.** Each launcher whose input is a large file reads it once at the start. The drain is refused even if the program's replacements would not have read, which no launcher can know; SIGTERM still moves it.

**Open until `d20d084`,** with `known_bug.mapped_input`. A rank that maps its input, or opens `/dev/stdin` anew, leaves the file's offset alone, and so counts as having read nothing. A guest that goes home is not asked, and a change to only the spare's own copy is not noticed.

**Attempts.** Three other signs of a read were built, and each was run with a file of 30 MiB and a spare that lacked it. The table says what became of `halyard drain 0`, with the wrong outcomes in bold.

| Rank 0 counts as having read if | It ignores the file | It ignores it, and the operator looks at it | It has mapped it, and let go | It still maps it | It opened `/dev/stdin` |
|---|---|---|---|---|---|
| The offset has moved, as today | Allowed | Allowed | **Allowed** | **Allowed** | **Allowed** |
| Always | **Refused** | **Refused** | Refused | Refused | Refused |
| `/proc/PID/maps` of a descendant of the launcher has the file | Allowed | Allowed | **Allowed** | Refused | **Allowed** |
| inotify reports that it was opened | Allowed | **Refused** | **Allowed** | **Allowed** | Refused |

All were undone. The first and the last refuse drains that work today: an event does not say who opened the file. The second misses the test's own case, and has the launcher's loop read every rank's map for each report.

**Removed** by [restarting every rank](../restarts.md). A file is sealed at the launch and follows rank 0. One that is too large for that keeps every rank where it is. `launch.MappedInput` is the test.
