# A relay with a full link cost a healthy rank

**Found by** a model tester of the core of 3db911ab: `busy-relay-evicts-healthy-ranks`.

**Cause.** On a relayed path only acknowledgements counted as progress. They queue behind the peer's own data, and the first needs a whole fragment to cross the relay.

**Fix.** A backlog is young while bulk moves to or from the relay. What comes from the peer counts only up to its window, and a relay that passes nothing on soon takes nothing.
Counting only what came from the peer was not enough: the script still showed in 5 of 7 runs, at the end that had nothing to receive.

**Test.** `faults.relay_with_a_full_link`. **Cost.** If a relay's far side is cut while its buffers fill slowly, the 3 s count from when they are full.
