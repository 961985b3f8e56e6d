# Finding the late rank

## The problem

A wait names a word and a value, not a rank. Most waits depend on "everyone", and the halo object and the barrier wait
for a sum, which does not say whose part is missing. Yet `halyard why` must answer with a rank, without asking any
process anything, since the interesting one is stopped.

## Options

These were weighed on paper, against the cases that are now in `tests/inspect`. Only the last was built.

1. **Whom the wait depends on for failures.** That is the whole group, so every rank waits on every other, and the
   answer "6 on it and 18 on them" cannot be had.
2. **Every partner is a suspect; blame those that are not waiting.** Right for one stopped rank in a job that has
   drained. Wrong as soon as a neighbour has sent its strip and is computing, and it can never blame the network.
3. **The receiver notes who wrote each word.** On one host the receiver does nothing at all, so the writer would have to
   store into the target's page: another shared cache line for each put.
4. **Search the rings for writes to the word.** It costs the fast path nothing. But a ring has no totals, so it cannot
   tell which of six writers is a step behind, and a burst of other puts erases the history.
5. **Each rank says what it has done, on its own page, and the tool joins the pages.** Chosen.

## What was chosen

- The library's own waits name their partners and a *milestone*, such as "step 21 of this halo object". Each rank
  publishes the milestones that it has reached, so the late partners are exactly those that have not. If all have, the
  data is on its way and the network is blamed; the senders' lists of silent peers then name the pair.
- A quiet, a full window or a get needs only the peer's agent. So it does not follow the peer's own waits: either the
  peer has halted, or it is the network.
- For a program's own words, each rank keeps *footprints*: a count for each (peer, word) that it has written. Writers in
  lock-step are within two of each other, and the lowest is late. Counts further apart mean uneven roles, such as two
  edges to one neighbour, and then all the writers are suspects.
- A flag that is written once has no history, and that is the commonest OpenSHMEM hang. Then the suspects are the ranks
  that are not waiting, if they are few. "Peers that this rank has written to" was rejected as a fallback: in a token
  ring it points downstream, and turns one slow rank into a false deadlock.
- Guesses say "probably".

## Things that were not obvious

- **A barrier is a tree**, so following its waits gives "1 waits on it, 8 on that one, ...", which describes our tree and
  not the user's program. Steps within one collective call count for nothing, so the answer is "19 ranks wait on it".
- **OpenSHMEM waits time out every 50 ms** and are made again, to notice plain stores. They would never look stuck, and
  would flush the ring within a minute of a hang. So a wait that times out stays on the page as *lapsed*, the next try
  takes it over, and only the last enters the ring. Loops of tests got the same for nothing.
- **`shmem_signal_fetch` is a test that never succeeds**, so a healthy program would seem to poll for ever. A poll's age
  therefore restarts when its word changes.
- **A sleeper does not know its word's value**, since five strips of six do not wake it. The tool reads the word itself,
  from the segment's file.
- **The kernel does not say when a process stopped.** The watch notes the time at each heartbeat, which also shows a
  process that is frozen or starved.
- A direct-mapped table of footprints would lose a late writer to a collision: 12 hot words in 512 places collide on
  about one rank in eight. Sets of four, where the lowest count makes way, keep a loop's signals even through a stream of
  scattered writes.

## What it still gets wrong

A rank counts as waiting if any of its threads waits, so a "deadlock" may be one that another thread will break. A word
whose writers vary, such as a lock's, can be laid at the door of an earlier writer that happens to be running.

Since this was written, a *footprint* has become `RecentWrite`, a *milestone* `ProgressCounter`, and a guess *by habit* one from past writes.
