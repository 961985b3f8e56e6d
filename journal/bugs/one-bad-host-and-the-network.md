# One host's network ended a job, or was reported late

**Found by** a model, testing 04cf411e. Each name is a script in `tests/open`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `host-without-udp-uses-up-the-restarts` | One host of four passed only TCP. Each restart waited 60 s and failed, though a spare was free. | An observer that nobody had heard was excused for the whole start-up timeout. `halyard_init` then timed out, and the first rank to exit got the blame. | In a small job's restart the excuse lasts a sixth of that. The host then gets a verdict, and is set aside at its second. |
| `host-0s-small-mtu-ends-a-job-with-spares` | Host 0 of two lost its large packets. The healthy host and then each spare were evicted, and the job ended. | Between two hosts the ranks evict the higher, and the planner blamed that one | It blames the end that was also at the cut before |
| `small-mtu-and-a-restart-end-the-job` | The same on five hosts with no spare, and a rank was killed before the verdict. The job ended. | The third incarnation that lost large packets was fatal, on the belief that the bad host had been set aside by then | It is fatal only once the hosts have really changed, or at the fifth. Our first fix only left the kill out of the count, and failed 2 runs of 20 under load. |
| `large-packets-cut-inwards-are-reported-late` | Large packets to one host vanished, and the error took 3 to 12 s | Each new relayed path filled the relay's buffers, which counted as progress and began the stall anew | Unless the link is congested, a relay excuses a stall only if it moves bulk at three reviews in a row. The error now takes 2.7 s. |

The finder guessed that the last was a false sign of congestion. A trace of the backlog showed none, and showed its age jump back to 0.6 s.

**Cost.** A small job's rank that takes over 12 s from its welcome to its first heartbeat now fails a restart.

## Still open

**A very lossy host stalls the job** (`very-lossy-host-stalls-the-job`). At 60 to 80% of loss on one host's link, a job made no step and had no error for 240 s, with a spare free. By reading, such a link looks full, and one full-size ping a minute excuses it.
No fix has been tried. A bound on one fragment's time [has evicted healthy ranks](../full-link.md#the-first-cure-and-its-price) behind a full link. Untried: take loss for a fault where the round trip shows no queue.

**A long round trip defeats the relay** (`long-round-trip-defeats-the-relay`). Two of three hosts lose each other's large packets, at a round trip of 70 or 100 ms. A healthy rank is evicted within 3 to 26 s.
A direct path answers small probes, and so is preferred again for each strip. The strip stalls on one direct path after another before it is copied to the relay, and at this round trip that can outlast the verdict.
We tried keeping the relay open while it carries bulk. Four runs of four still lost a rank, against three of four, so it was not kept. Untried: once the cut is proven, prefer the relay until a full-size ping passes.
The late error above stays too at a round trip of 60 ms, by reading, since TCP's slow start then spans three reviews.

**The function of `halyard_halo_wait_each` holds up gets** (`wait-each-stops-serving-gets`). Its thread leads the event loop meanwhile, and the background thread stands in only after 1 s.
To give up the lead for each strip would cost the exchange a lock and a system call or two, which should be timed first.
