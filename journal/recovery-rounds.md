# Naming an attempt to recover

## The problem

Members enter `halyard_recover` at different times, knowing of different failures. More may fail meanwhile. An attempt may
succeed at some members and not at others. Yet all must end in the same attempt, and nothing from another may be taken for
part of it.

## Options

1. **A round number alone, raised at each try.** When 400 ranks fail together the verdicts trickle in, each fails every
   member's call, and each retry floods a new epoch broadcast to 4,096 processes. Rejected on paper.
2. **A leader that picks the list of incarnations.** It needs an election, and no rank is meant to be special. Rejected on paper.
3. **A round and a list of incarnations.** Chosen. That list has each member's live incarnation. Verdicts and joins only accumulate and
   reach everyone, so the list of incarnationss converge with no protocol of their own. The messages' tag is a digest of both, so members
   that differ simply do not hear each other until they agree. A failure changes the list of incarnations and leaves the round alone. Only
   a member that has *finished* a round goes to the next, and its broadcast draws the rest after it.

## The steps

Break the group everywhere. Wait for this process's other threads to leave it. Wait for replacements. Drain. Then a round of
messages on the group's tree, which is already warm, after which everyone has drained and fenced. Only then are the counters
zeroed, and the addresses swapped anew: a partner cannot write before it has the address, and gets it only after the reset. A
last round says that all have reset.

## What the first plan did not say

- **Forgiving is for the process, but being broken is for each group.** When a shot recovers, the agent lets puts reach the
  replacement. The world still holds the predecessor's addresses. So each group keeps the list of incarnations that it last opened with and
  compares it with the verdicts, and a recovery waits for calls in other broken groups to leave before it forgives.
- **A wait can sleep through a whole recovery.** A small group recovers in less time than a sleeper takes to wake, and the
  group is then usable again. So a wait remembers how many recoveries there had been when it began.
- **Two recoveries in a row.** A quick member's second broadcast can reach a slow one before the first one's release. If the slow
  one moved up, it would count two recoveries as one. Once it has reset it has done all that was promised, so it returns, and
  finds the group broken again.
- **When a replacement's set-up is collective again.** "After its first recovery" fails for a replacement with several groups,
  and "once it has met each member" lets members disagree, since they cannot know whom else it has met. The rule is that one
  recovered group must hold all the new members, because then each of them knows it too.
- **The deadline belongs to the missing rank, not to the call.** We had given each call its own. The test in which no replacement
  comes showed what follows: the first rank to time out exits, that fails the others' calls a few milliseconds before their
  own deadlines, they call again as they are told to, and the job takes one timeout for each rank to end.
- **A mismatch must not start a new round.** It did at first, and about one run in ten of the test with a forgetful replacement
  failed on a loaded machine: a quick member's next broadcast drew a slow one into the next round before it had heard the mismatch,
  and their calls were then out of step. All stop at the same point, so they can carry on under the same tag.

## Measured

One machine, shared memory, four cores that other work was also using, so the times are upper bounds. They run from the kill to
the end of the next step, and include starting the replacements. "Calls" is how often rank 0 called `halyard_recover`.

| Ranks | Killed at once | Calls | Stepping again after |
|---|---|---|---|
| 216 | 22 | 4 | 2.0 s |
| 216 | 108 | 6 | 2.8 s |
| 500 | 400 | 7 | 13 s, with the failure timeout off |
| 1,024 | 103 | 2 | 33 s, with the failure timeout off |

In the last run nine tenths of the processor's time went to the watches' threads.

## Do the tests notice?

We broke the code in six ways: one counter instead of two in the halo object, no reset of its counters, no drain in a recovery,
no quiet in `halyard_free`, a fresh deadline for each call, and no wait for unharmed groups in finalize. The tests caught five.
They missed the drain, because the recovery's own rounds take longer than a few small writes need to land. There is now a test
with one long put between two leaves of the tree, and it catches that too.

## Left as it is

- A failure during set-up could not be recovered from at first. That has [its own page](failure-in-set-up.md).
- A message for an attempt that its receiver never made stays in the mailbox: about 150 bytes for each child and failure.
- A process remembers each distinct list and tag that it has made a group of.
