# An abort, and its caller's exit

## The problem

An abort goes from launcher to launcher, through the hub. An exit goes from rank to rank, by datagram, and in the audit it reached
another host in 1.4 ms. The ranks there failed and exited, and their launcher had started two replacements before it heard of the abort.

## Options

Only the last was built.

| | |
|---|---|
| Say in the documents that it can happen | That was the first answer. The audit's scene then failed now and then. |
| A launcher asks the hub before each replacement | Every replacement pays a round trip, and the abort may not have reached the hub yet. |
| Make the abort a kind of verdict | A neighbour sees an exit through the kernel, not in that news, so there is still a race. |
| **`halyard_abort` returns when every launcher has heard** | Chosen. The caller has not exited, so there is nothing to outrun. |

Each launcher answers an `End` with `Heard`, and the hub says so when all that have a seat have done so. The caller waits 0.5 s at most,
which is half of the time that its launcher leaves it. Without `--restarts` it does not wait. A launcher that is stopped or cut off
for longer than that can still start a replacement. Since then, [the caller tells some launchers itself](bugs/late-abort.md) if its own is slow.

## Measured

The call took 0.09 to 0.16 ms on one host, in five runs, and 0.3 to 0.8 ms in three runs with three hosts on one machine. It has not been
timed on a large job. The test stops the hub's launcher for 0.2 s, and failed without the wait.
