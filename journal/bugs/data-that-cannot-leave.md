# A put hung, or a cut was not relayed, while its bytes were unsent

**Found by** a model tester of 3db911ab, whose part was `core`, with `lost-flows-at-a-closed-window-hang`, `cut-at-the-sender-is-never-relayed` and `full-relay-evicts-healthy-ranks`.

**Cause.** A new path was asked for only if bytes were in flight. TCP counts them as unsent if the sender's own machine drops them, or behind a closed window. And a relay hung up on its 513th call with no word.

**Fix.** Such bytes count too, if the window is open or its probes go unanswered. A slow reader's kernel answers those, so a pause still opens no path.
A relay takes calls up to a quarter of its limit on descriptors, reads less at a time as they grow, and says when it is full.

**Tests.** `faults.cut_at_the_sender` and `faults.relay_for_many_pairs` failed at 3db911ab. `faults.flows_lost_at_a_closed_window` passed in its one run there, so only the script is known to show that half.

**Cost.** One more comparison where TCP's state is read already.

**Why `faults.relay_for_many_pairs` runs alone.** Its 576 pairs must each shake hands twice, through one launcher, in the 2 s before a stall evicts. Its three hosts share one machine's cores.
On four cores it passed 4 of 4 runs one at a time, 4 of 4 two at a time, and none of 4 with a core for each job. A relay that has not answered by then looks like one that is paused or cut too, for which
`faults.relay_cut_too` demands an answer in 3 s. So the verdict cannot wait for it, and a smaller job would no longer exceed the old limit of 512 pairs.
