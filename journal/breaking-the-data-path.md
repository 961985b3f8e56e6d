# Trying to break the data path

## The simulator

[tests/link](../tests/link) runs two production links against each other. Three choices mattered.

- **The judge is the memory.** It sees every store and update as it happens, so a violation is caught at the write that commits it,
  even if a later write would have hidden it. Payloads have no zero byte and buffers are cleared, so memory itself shows a byte that
  is written twice or a word that is half written. A buffer is reused, and a source destroyed, at the first moment that is allowed.
- **A link is called only when the agent would call it.** Servicing it at every tick would have hidden the hangs below.
- **Healing leaves the black holes in place.** The link must find its way round them, and gets a new path only by the agent's rule.

A seed takes about 10 ms, and carries 1,200 fragments on average.

| Found | How often | Cause |
|---|---|---|
| Hang | 1 seed in 60 | A path that had been struck as a scout had no timer, and sending on it set none. |
| Fence broken | 1 in 6,000 | A new context took over a stream whose last epoch equalled its next, so a small put passed a queued one. |
| Hang | 2 in 100,000 | A path was watched only while it carried a fragment. One blocked by stale bytes never got any. |
| Hang | 2 in 100,000 | A suspect path's receipt was never read again, so when it was the last one left, no other was dialled. |

The last two are why the few seeds in `make test` are not enough after a change to loss recovery. With all four cured, seeds 1 to
100,000 passed: 121 million fragments, 16 million retransmits, 13 million duplicates, 38 million parked.

One failure was the simulator's own. Its paths reported bytes as delivered while the way back was cut, which TCP cannot do.

## Found by reading, each then shown by a test

- **A sleeper stranded for ever.** A writer marks a bed awake and then makes the system call. If it died in between, the verdict's
  wake-up skipped that bed, since it looked awake. A seccomp filter kills the writer at exactly that call. The argument in
  `wait_queue.h` was right only for writers that live; the Spin model now lets them die at each step.
- A peer that asked for replies and never read them could grow a path's backlog without bound.
- A program could put to the library's arena, which lies just below the heap.
- A region registered at an odd address had its words split between fragments; and ranks could register regions aligned
  differently, so that a correct atomic was malformed at its target.
- A process that ran out of descriptors reported a failure of rank -1, went on sending heartbeats as if all were well, and could
  abort in the doorbell. It now says what is wrong, and resigns.

libFuzzer found nothing in 10 minutes each: 363,000 scripts of frames, and 22 million of meddling with the handshake.

## Do the tests notice?

Each of these was put into the code on purpose, once. "Seeds" is how many of the first 200 failed.

| Broken | Seeds | Named test that failed |
|---|---|---|
| **Signal applied on a long put's first fragment** | 43 | |
| Signal applied when a fragment's header arrives | 131 | seven |
| **No duplicate check** | the first; a later one crashed | `ALateDuplicate…` |
| **Quiet returns on send** | 157 | five |
| A stalled copy keeps its place in the heap | the first; a later one crashed | `TheRestOfAHalfReadFragment…` |
| A blocking put keeps no copy | 88 | `ABlockingPutIsSentAgain…` |
| A path keeps a pointer to what its socket did not take | | `SendTheRestOfAFrameAsItWas…` |
| No timer on sending | 21 | `TheLastFrameIsSentAgain…` |
| Only one probe | 14 | `AQuietReturnsThough…` |
| A reply needs room in the window | 7 | `TwoProcessesThatFlood…` |
| Parked fragments may keep out the awaited one | 0 | `FragmentsParkedBehindAFence…` |
| Sequence numbers compared with `<` | 12 | `…WhenSequenceNumbersWrap` |
| An end that is dialling refuses the other's call | | `BothEndsConnectAtOnce…`, already in start-up |
| No second look after lying down | | `NoWakeUpIsLost…` |
| Non-temporal stores, then a plain store of the signal | | `ASignalNeverPassesTheData…` |
| A direct store does not wait for earlier frames | | `ADirectStoreAfterAFence…` |
| Split words are written as they come | 163 | `AWordIsWrittenWhole…` |
| A plain put wakes nobody | | `APlainPutOrAnAtomicWakes…` |
| Fences ignored | 103 | two |
| A writer inside its gate is not killed; an owner that is out does not withdraw | | the two `Gate` tests |

Four tests passed at first with their cure taken out, and had to be rewritten. The wrap test depended on a lucky duplicate. The
reader in `ASignalNeverPassesTheData…` came back from its wait too slowly to see the gap. Both tests of waking were rescued by the agent's own timers, which
run for a few seconds after any framed traffic, and look at the beds each time.

Not shown: that a signal cannot pass its data on an Arm core. The Spin models assume sequential consistency, which the code asks for at each of those accesses.
