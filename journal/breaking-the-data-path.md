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

## A second reading, after compression and the lock's priorities

Someone who had written none of it read the link, the agent, the paths, the writer guard, the halo object, the codec and the two
parsers, at 71414a8. The method was to list what each piece assumes of the others, and then look for a change that had made an
assumption false. Each finding has a test that failed before its fix.

| Broken | Cause | Test, and how often it failed | Fixed in |
|---|---|---|---|
| Scope, Once | A quiet could return before combined puts had been sent | `InterruptedPoll.…`, always | 5ba626e |
| Progress | Waits that ended during a yield kept TCP out without bound | `WaitsThatEndDuringAYield…`, 5 of 5 | 4df78fb |
| A data race that could crash | A quiet read a vector to which a verdict was appending | `QuietsMayBeginWhile…`, 5 of 8 under the thread sanitizer | f84f68c |

**The hidden puts.** The write combiner holds the end of a run of small puts, and relies on the run's first puts being unacknowledged
for a quiet to notice it. That was true because a poll read a connection and then served it without releasing the lock. Since 53128e7 a
poll stops early for a thread that is reporting a failure, and so can stop between the two. The first puts must also have left with a
full batch, which in the test happens when 456 others come before them. Reading a connection now ends the run. Asking the combiner in
each quiet and each direct store would also have worked, but would have left two places to forget. The simulator cannot see this, since
the combiner is above the link. The test drives two connections by hand; the wrong answer was not reproduced in a whole job.

**The yield.** A thread whose waits are far apart takes the event loop, yields once, and leaves looking for events to its sleep. If a
rank on the same core ends the wait during that yield, there is no sleep, and yet the hand-off delay starts again. In the test a signal
was still in its socket after 100 such waits, or 400 ms, where 8 ms are promised. The same hole had been closed for waits that time
out, as a special case. Now a leader that has not looked does so before it leaves. That costs one system call, in just those waits; it
was not timed. The test replaces `sched_yield`, so as not to depend on the scheduler.

**The race** came from 53128e7 too. A quiet asks whether it is bound to fail before it takes the lock, since the answer decides its
priority. That ran a check which had been written to run under the lock. The set of lost ranks is now a bitmap of atomic words.

Attacked by reading, and found sound:

- The codec. Pairs of predictions, stored strips and restarts leave both ends in the same state, and the checksum turns any difference
  into a refetch. A refetch reads an outbox that its owner cannot reuse before the reader's next start.
- Borrowed strips that are sent again after their outbox has been reused. The receiver has had the whole fragment by then, and discards the copy.
- Halved puts and alternating paths, against fences and against small puts that overtake.
- The read delay. An edge that a short poll drops is covered by the delay's own timer.
- Events for closed descriptors, copies that a failed quiet shares among fragments, and notices of departure.

Noticed, and neither tested nor changed:

- An admission with no address passes the datagram parser, and connecting to it would divide by zero. Only a holder of the secret can send one.
- A grid with one integer field sends no header. So if one member lists no fields and another lists that one, the mistake goes unreported.
- While a thread has priority, a poll handles only the first event, so one busy socket can hold back the others until that thread is done.

At 71414a8 the simulator passed seeds 7,000,001 to 7,006,000 in each of its four variations, which is 27 million fragments. Two minutes
of libFuzzer on each target found nothing: 244,000 inputs for the codec, 105,000 datagrams, 170,000 scripts of frames, 3.0 million
handshakes, 707,000 for PMI and 373,000 for the rendezvous.
