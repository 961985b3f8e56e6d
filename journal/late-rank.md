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

## What it prints

Each paragraph is one cause, the most serious first. `--all` lists every wait. A rank's halo objects and grids are numbered
from 0 in the order in which it made them, and their steps from 1, starting again in each incarnation.

`why` exits with 3 if it finds a *certain* deadlock: no wait in it is a guess, a poll or one with a timeout, and no other thread could break it. It exits with 1 if it cannot find the job, and otherwise with 0.

A wait counts as stuck after 0.1 s, or `--stuck-after`. An OpenSHMEM wait counts from its start, and so does a loop of
waits that time out. A loop of failing tests counts from when its word last changed. A loop of plain loads, or of
gets, is not seen as a wait.

A word is named by its region and offset, which are the same on every rank: `heap` is `halyard_alloc`'s, `region0` is
the first that was registered (in OpenSHMEM, the global variables), and `arena` is the library's own. The JSON also has
the pointer. "Was", instead of "is", means that the kernel would not let the tool read a registered word, so the value
is from early in the wait.

### How it knows whom a wait is for

- **Known.** In a halo exchange or a collective call, it is the partners that have not reached that step. For a quiet,
  a full window, a get or a fetching atomic, it is the peer that has not answered. For your own wait, it is the rank
  that you named in its options, if you named just one.
- **From past writes** (`habit` in JSON). Each rank counts its signals, atomics and puts of up to 8 bytes, for each word of each peer. The
  suspects are the ranks that you named, or else those that have written the word. If their counts are within two of
  each other, only those with the lowest are blamed.
- **By elimination.** If nobody has written the word, or past writes explain nothing, the suspects are the ranks that have
  halted, or else those that are not waiting, if there are at most eight.

The last two are guesses, and the answer then says "probably".
