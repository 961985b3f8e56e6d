# A full link is not a cut

## The problem

[The audit](outside-audit.md) capped one host's link at 30 Mbit/s, behind a queue of 100 packets, and healthy ranks were evicted.
On one machine, with 24 ranks on 8 hosts, that queue dropped a third of all packets each way, and 55% of the host's outgoing
datagrams. A trace of 7 evictions in 40 s showed two causes, both in the rule for disputes.

- **Stalls.** Every path was in TCP's backoff and all four dials were unanswered, so the peer's machine seemed silent for 2.5 s.
  Spells of trouble, once they were allowed to run their course, lasted up to 15 s.
- **Silence.** Fifteen requests in a row went unanswered between two ranks that others heard. Such silences lasted up to 4.8 s.

## Options

The first three were rejected on paper.

| | Why not |
|---|---|
| Wait longer for every dispute | Breaks the 3 s for real cuts. |
| More beats, and more dials | Adds to the queue, and the losses come in runs of seconds. |
| Count any answer from the peer's host | Does nothing for a host with one rank, or for silence. |
| Measure the loss, and wait longer only while it is heavy | Chosen. Eight bytes in each datagram. |

The measure is a sequential test, of 40% loss against 10%, because the simulator demands answers in 3 s at 10% loss, even from a
job with a single edge. A plain ratio over so few datagrams would often mistake the one for the other.

| Run | Before | After |
|---|---|---|
| `saturated.py`, 40 s | 7 ranks replaced | none, in 6 runs |
| The same with 3% loss | | none, in 2 runs |
| `calm --cause full-queue`, 64 ranks | 2 evicted in 30 s | none in 90 s |
| Three of the `FullLink` tests, 60 seeds in all | all fail | none fails, nor do 3,000 |

The overload itself is not cured: the library still offers such a link far more than it can carry.

## A quiet that fails

It used to complete its writes to the living first, which took 10 s behind that link. It must give its buffers back, and a recovery
promises that those writes land, so they cannot be cancelled. It now copies what is unfinished, and returns. So a
failed quiet no longer shows that anything has landed. The waits that this left were [removed later](failed-quiet.md).

## Wrong guesses

- That the silences came from the order of a beat: a full queue takes the head of a burst, and the same edges always came last.
  Rotating the order gave 9 and 7 silences of over 2.4 s in two runs, against 16 and 9, and more long spells. It was taken out again.
- That a gap in the numbers is a loss. A cold network holds datagrams and then lets them go in any order, which looked like
  crowding, and delayed the answer in 4 seeds of 18,000. A late datagram now takes its evidence back.
