# Rank 0 got another input, or none, after a restart

**Found by** a model tester of 3db911ab, whose part was the launcher. Scripts: `device-input-is-not-read-again`, `lost-input-looks-empty-by-its-size`, `moving-every-host-drops-the-input`, `drain-returns-before-the-input-is-handed-over`, `lost-rack-takes-every-copy-of-the-input`, `drain-strands-an-unread-pipe`, `hostfile-turns-an-input-file-into-a-pipe`.

**How it showed.** A device was read on from where it stood, and a lost file looked empty by its size. Both gave a wrong result and status 0. Drains, notices and the loss of three adjacent hosts took every copy of a file, and under `--hostfile` a file had the limits of a pipe.

**Cause.** The record knew nothing of the input. Its copies lay on the first keepers, and nobody waited for them. What stood in for a lost input was a pipe, which fired only if it was read.

**Fix.** The record has the input's kind, and says who has a copy. The copies lie evenly apart, the first start waits for them, and a host leaves only once they are made up. A restart that cannot have a file fails at once.
A disk is copied as a file is, and another device is given only once. A pipe with unread bytes refuses a drain. Under `--hostfile`, host 0 gets a file whole before the job begins.

The store's code was not used. Its objects belong to a group of ranks, go to disk and are resumed by later jobs, and none of that suits the input.

**Test.** `launch.SameInput`, `launch.KeptInput` and `hostfile.Delivery`. `test_one_that_does_not_read_it_runs_on` had drained a host with an unread pipe. It now demands the refusal, and moves the rank by a notice.

**Cost.** Three copies on up to seven hosts, and one more for each doubling. A small file had up to 31. Rank 0 waits for them at the launch, for half of `HALYARD_STARTUP_TIMEOUT` at most. A lost file fails even a program that never reads it.
