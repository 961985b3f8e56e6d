# A second cut started a waiter's 3 s again

**Found by** the review of `1ca4a8b`, which wrote the script.

A process only waited. Its peer was cut from it, and 1.2 s later from everyone. The answer took 3.5 s (`late-answer-to-a-waiter`, K71).

**Cause.** An eviction needed the peer to be alive under fast probes, and a verdict of silence needed 2.3 s in which nobody heard it.

**Fix.** A data peer that has not been heard for 2.5 s is evicted if it ran during that time and has since gone silent. So that a few lost probes and a short pause do not add up to that, it is probed 30 times
a second from 0.64 s. `AProcessThatOnlyWaits.*` shows it.

**Cost.** About eight more probes to each data peer that pauses or fails.
