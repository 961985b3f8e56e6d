# A replacement of rank 0 read an input file that had been rewritten

**Found by** a tester of the operator's tools.

**How it showed.** A job read a parameter from `< input`. The operator wrote the next run's parameter into that file, and rank 0 then crashed. The job mixed the two, and printed 220080 for 300, with status 0.

**Cause.** On its own machine the launcher only set the file's offset back. [The earlier cure](replacement-reads-another-input.md) compared files only on other machines.

**Fix.** The launcher takes a digest of the file when rank 0 first gets it, and compares it for each replacement. If it differs, a replacement that reads its input is given up, with the reason. It is not given the old bytes, since
its predecessor may have read the file after the change.

**Tests.** In `launch.Input`, `test_a_replacement_does_not_read_a_file_that_has_changed`, and the next one for what must still work.

**Cost.** With `--restarts`, the launcher reads up to 64 MiB of the input at each start of rank 0. A larger file is judged by its size and time of modification. A replacement cannot read a file that has grown.

## A file that was changed before rank 0 read it

**How it showed.** The first process read the new bytes, as it would with no launcher. Its replacement on a spare got the copy from the job's start, in silence.

**Fix.** Host 0's launcher watches the file with inotify until rank 0 has moved its offset. If a write came before that first read, it makes the copy again and sends it to every launcher. A replacement on host 0 may then read the new bytes too, where it was given up.
A change after the read leaves the first copy alone.

**Tests.** `launch.ChangedInput`. Three cases failed without the fix, and the other two show what must stay.

**Cost.** One inotify instance on host 0, in a job of several hosts with `--restarts` whose input is a file that is copied. Without one to be had, the job runs as before. The launchers' message with the copy has one more byte, so [the handshake has a new version](late-spare-misses-the-end.md).

**An attempt that was undone.** The first process was given the copy too. It and its replacement then agreed, both on the old bytes, but two programs went wrong with no fault. One that follows a growing file read `1` and not `1 2`.
And after a rank had read the first of two lines, the script's next command got both.

**Open until `d20d084`,** with `known_bug.input_changed_early`, which shows the first of these. A replacement on another machine gets an earlier copy if:

- rank 0 maps the file, opens it anew or uses `pread`, so that the offset shows nothing, or finds it empty;
- the file is changed between two of the rank's reads;
- the change is made on another machine, and so gives no event;
- host 0 is lost, or another host cut off, just as the second copy is sent;
- the launcher gets another process's read, the write and the rank's read all at once, and cannot tell whose read was first.

**A regression,** found by a tester of the fixes. Rank 0 read its input and left the offset alone, by rewinding or through `/dev/stdin`. The file changed, and the rank read it again. Its replacement on host 0 got the new bytes both times, in silence, where it had been given up.
The launcher now remembers a read that was not its own and came before a write, and host 0 then gives up such a replacement again. So it does if the reader was only an editor, as it did before the fix. A replacement on another machine gets the second copy.
The test is `test_but_not_if_the_rank_had_read_the_old_bytes_too`.

**Removed** by [restarting every rank](../restarts.md). Every incarnation reads a copy that was sealed at the launch. `launch.ChangedInput` is the test.
