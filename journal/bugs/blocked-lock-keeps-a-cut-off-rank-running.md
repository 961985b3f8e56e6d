# A cut-off rank whose put is stuck in a page fault runs on beside its successor

**Open.** A model found it, testing 4b7de4a9. No fix has been tried.

**How it shows.** One rank a host, default settings. The host is cut off, and the rank then puts from a page whose fault does not end (userfaultfd, standing in for a mapped file whose server is behind the cut). Its other thread is never stopped: it appends to the result beside the new rank from 3 s on, for the 29 s that were watched.

**How often.** 3 of 3; CONTROL=1 (the page is there) passes. 0.3.0 has it too (1 of 1).

**Cause (read).** FailureDetector::Running::run skips tell_events while finds_lock_blocked, so Excluded never reaches Fencing::on_excluded and report_evicted. The launcher still takes the rank for watched, and its deadline is kNever. Verdicts are held back alike. Tell the launcher without the lock, or let it read may_act_until from the ContactLog.

**Test.** [`blocked-lock-keeps-a-cut-off-rank-running`](../../tests/open/shapes/blocked-lock-keeps-a-cut-off-rank-running.py), which is expected to fail.
