# An audit that does not know the code

**The problem.** `halyard check` was written beside the library, so the two could share a misreading of the contract.
`tests/audit` was written from the headers and `docs/` alone. Its results are in [promises.md](../docs/promises.md).

## What to record

A line for each put is about 15,000 lines a second for 12 ranks, which is too much to gather from many machines. So each
process keeps, for each promise, a sum of the digests of what it sent and another of what it read, and writes them once a
chapter of 32 steps. The judge adds them over the team. A fault leaves a chapter's sums open, and that is the chapter that
matters most, so every member also works out the script, and writes down at once anything that differs from it.

Fencing is judged without knowing how it is done. Each member writes only to its own *desk* at another. The digest of a
failed member's desk, taken when the error comes, must equal the one taken when the recovery returns. A second thread writes
all the time, whatever its calls return, so a victim always has something on its way.

## Can it fail?

Doctored records test the judge, in `make test`. To test the clients, the library was broken from outside with `LD_PRELOAD`:

| Mutation | Caught as |
|---|---|
| `halyard_fence` does nothing | Fence |
| `halyard_quiet_ranks` does nothing | Scope and Once |
| A put-with-signal is a put, and then a bare signal | Arrival and Once |
| One add in 1,000 is made twice | Once. A first run, of three chapters, passed, and probably drew none. |
| A process that is out stores through `halyard_pointer_to` | **Not caught**, in 13 faults: the stores did not show at the target. |
| The same, through a second mapping of those pages | Fencing |

The fifth looked like a blind spot in the audit. The sixth suggests that the library takes those mappings away from a
process that is out, which is more than it promises.

## What it found

- Killing every rank of a job on several hosts, with the launchers alive, ended the job after 60 s. No replacement was let
  in, although the documents said that the lowest would admit itself. On one host it worked. It took a run with a single team to see
  it, because with two, the other team sponsors the replacements.

## Wrong guesses

- The judge demanded an answer from a process that had been killed 10 ms before the next fault, and that nobody had named
  yet. It now excuses a process only if a kill hit it and it wrote nothing afterwards. A second reader checked that change.
- Two pauses of 1.5 s in relay, one side of the job after the other, keep the sides apart for up to 3 s. That was expected to give
  a false verdict. It gave none in 12 tries, nor did three pauses in a row with as little as 50 ms between them.
- The audit passed on a build in which [reading the code](attacking-the-code.md) then found five faults, among them a call
  that slept through a recovery. Its clients wait on one thread only, and recover on that thread, so they could not meet that
  one. A clean audit says that the common paths hold, and no more.
