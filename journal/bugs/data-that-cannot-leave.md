# A put hung, or a cut was not relayed, while its bytes were unsent

**Found by** a model tester of 3db911ab, whose part was `core`, with `lost-flows-at-a-closed-window-hang`, `cut-at-the-sender-is-never-relayed` and `full-relay-evicts-healthy-ranks`.

**Cause.** A new path was asked for only if bytes were in flight. TCP counts them as unsent if the sender's own machine drops them, or behind a closed window. And a relay hung up on its 513th call with no word.

**Fix.** Such bytes count too, if the window is open or its probes go unanswered. A slow reader's kernel answers those, so a pause still opens no path.
A relay takes calls up to a quarter of its limit on descriptors, reads less at a time as they grow, and says when it is full.

**Tests.** `faults.cut_at_the_sender` and `faults.relay_for_many_pairs` failed at 3db911ab. `faults.flows_lost_at_a_closed_window` passed in its one run there, so only the script is known to show that half.

**Cost.** One more comparison where TCP's state is read already.
