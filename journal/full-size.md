# Tidewater's size

## The question for real machines

What does the main job get on 1,000 two-core machines, spares included? [Runs on up to 300](step-at-size.md) cannot say, since each step waits for the slowest machine and each save for the slowest store.
One machine cannot hold 4,096 ranks of the solver. We ask for:

1. A wavefield's steps a second beside version 0.1, bare sockets, and bare sockets with 4 KiB strips, three times each in turn, and at 0.1% loss.
2. The time until the last rank has its error, and until the last steps again, after a kill, a pause, a cut and a notice.
3. The useful steps when a host is lost each minute, and whether the job outlives fifty hosts at once.
4. Whether anything restarts with no fault, and whether every run gives the calm checksum.

The script was first run on twelve namespaces.

**We asked for 1,000 machines, and no more than 500 could be had.** So each question is put twice to 500 two-core machines: with four ranks on each, as Tidewater has, and with all 4,096 ranks, at over twice that load.

## A second question

In six runs of six the wavefield was faster at 0.1% loss than the clean runs beside it. Under loss a link probes early. If a clean network drops one packet in a million, no process would notice, but a job of this size would stand still for each.
So: should a large job always probe early? The effect was the other way on 216 machines, so we ask on 500 again, and count TCP's retransmissions.
