# A host that lost TCP had its healthy partner evicted

**Found by** the review of `1ca4a8b`, which wrote the script.

Then it went too, with the last copy of a checkpoint (`tcp-cut-loses-the-checkpoint`). With only large packets lost, the partner was blamed on each spare in turn (`large-packets-burn-the-spares`).

**Cause.** The only broken pair was the one that exchanged data, and the witnesses were probed over UDP. So the higher index lost.

**Fix.** Both ends of a stall send full-size pings to three other hosts. One that reaches none is the loser. Evicting just the rank was not enough: its launcher, with no TCP, could not ask for a spare, and
restarted the rank until the group was given up. So the whole machine is evicted.

**Tests.** `faults.host_loses_data`, `faults.host_loses_large_packets`.

**Cost.** 30 pings a second from each end during a stall, which the witnesses count as `rejected`. None are sent on a congested network, where the wrong end can still go first.
