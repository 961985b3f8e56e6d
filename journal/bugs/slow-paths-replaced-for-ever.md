# Behind a long queue, paths were replaced for ever

**Found by** a developer, in tracing a rare failure of `faults.large_packets_behind_a_long_queue`.

**How it showed.** In about one run of 80, one pair of four did not find a cut of large packets behind a queue of 0.4 s. With puts of 256 KiB and no cut at all, two pairs of four
never finished one, and after 60 s each lost a healthy rank.

**Cause.** TCP lets two packets of a connection into such a queue at a time, so a fragment takes many seconds, and the probes on its path wait behind it. An idle path answered first, so the busy one became suspect and the fragment
was copied. After 2 s the suspect path was closed, with the part that it had carried. A link that had not yet learned the long round trip also opened ten paths a second, and each took the place of one that was under a second old.
So no copy arrived. And no path lived long enough for TCP to time out or be overdue, which is what starts [a comparison of sizes](large-packets-behind-a-full-link.md).
`Connection::stuck_since`, which had been suspected, was not renewed in any of some 700 traced runs.

**Fix.** While a fragment is overdue, each review asks TCP what every path has delivered (`PathSet::follow_delivery`).

- A path that carries a part of a fragment, in either direction, is not closed as suspect or spare.
- For 2 s after such a delivery, a path may pause for three of TCP's round trips before it is suspect, or another is opened. Without that, six copies of a fragment shared a slow link.
- The wait for large packets goes on from one path to the next, and after 0.5 s of it a comparison begins.

**Tests.** `faults.put_behind_a_long_queue`, which without the fix failed in four runs of four, and in one of five where the cores were too busy to fill the queue. `faults.large_packets_behind_a_long_queue` demands an answer at every pair again.
The miss itself did not come back in those 700 runs, so that this was its only cause is not proved. One trace showed the paths being replaced, and no comparison, from the cut until a pause 1.9 s later.

**Cost.** One `TCP_INFO` for each path, ten times a second, while a fragment is over 0.1 s old. A path that dies behind a long queue is given up three round trips later, and 2 s at most.
