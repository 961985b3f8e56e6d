# The answer was late when a host's own firewall rejected its TCP

**Found by** a model tester of 3db911ab (the core), with `late-answer-when-own-firewall-rejects`. A put was answered after 3.6 s.

**Cause,** from a trace of the detector's thread. A ping that is rejected on its own host goes on connecting for a second, and epoll reports an error on it all that time.
The stall monitor reads events until a batch is not full. With 32 such pings it never was, so the thread spun, and sent no more pings until the oldest had ended. A verdict needs 80.
The first guess, that TCP was not seen to time out, was wrong.

**Fix.** A ping's socket is reported only when its state changes.

**Test.** `faults.own_firewall_rejects`.

**Cost.** None.
