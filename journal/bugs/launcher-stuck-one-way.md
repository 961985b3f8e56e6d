# A full link cost a host whose launcher was heard but not answered

**Found by** the project's own tests.

**How it showed.** `faults.full_link_first_contact` ended with "lost host 2", once in about 550 runs. That run left no record of its sockets. In another, which took 20 s instead of 5,
the leader's socket to host 2 had backed off five times and held 11 KB, while it was still receiving.

**Cause.** A way on which the peer had lately been heard was taken to work. But TCP backs off in each direction by itself. Host 2's calls came, the answers waited,
and a call from a host that hears no leader does not count. We infer that the same lasted 20 s in the run that failed.

**Fix.** Two timeouts in a row make a way stuck, whatever is heard on it. Its messages then go through a relay, or on a new connection.

**Test.** `Cuts.OfOneEndsDataAreBridgedThoughItKeepsHearingTheOther`.

**Cost.** A few system calls a second for each peer in use. It was not measured at 1,000 hosts.

## A cut of 1.5 s cost a host

**Found by** the outside audit, in 18 of 120 cuts of host 0 just after the start.

**Cause.** After the cut, the peer's first packet acknowledged older data, since its delayed acknowledgement had been lost. That clears the kernel's count of timeouts, so the way seemed to work,
and the launcher stopped calling anew. The rest then waited for TCP's timer, which had backed off.

**Fix.** A retransmission that is still in flight counts as unanswered. None of 180 cuts failed after that.

**Test.** `tests/audit/run_scripted.py FOLDER --cases 'brief_cut_after*'`.
