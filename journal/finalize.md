# Finalizing a job that has had failures

## The problem

Three demands pull against each other. Shut-down must answer a failure within 3 s. A rank that finishes early must not take
down groups that are still working. And a job whose failures were all replaced should end well, although the world may never
have recovered, and a finalizing rank may not be in the group that did.

## Options

| | Why not |
|---|---|
| A barrier on the world | It fails at once after any failure. The ranks that finish first then exit with errors, and use up the restarts. |
| Recover the world inside finalize | Entering it would fail the waits of everyone who is still working. |
| Always wait for replacements | Without `--restarts`, the answer takes 60 s. |

So the launcher says whether ranks are replaced. If they are, finalize meets by message with whoever holds each rank, and starts
again when that changes. If they are not, it fails, but only after the members of its unharmed groups have come too: its exit
would otherwise break a shot whose last strips are still being read.

The 3 s are therefore not kept in two cases: while a replacement may still come, and while an unharmed group is still working.

## A recovery that comes too late

A rank dies just as the others finish. Its replacement asks to recover; the others wait in finalize for the replacement; both
wait for ever. The replacement's epoch broadcast cannot be relied on to show this, since it may name a round that is long over, for a group
that has been destroyed. So a finalizing rank, for each broken group that it has ever been in, proclaims that it will not come,
and the recovery returns `HALYARD_MISMATCH`. It is not `HALYARD_PEER_FAILED`, because programs answer that by trying again.

While the world is unbroken, finalize is one of its collective calls, so a rank that calls a barrier instead is told so too.

## A rank that falls silent while it waits

Finalize had two rounds, and forgave a failure in the second. But a rank may wait in the first for hours. The audit stopped one there: the
rest passed the first round on its old word, forgave its silence and left, and its launcher started a replacement that found nobody, in 8 runs of 8.

Making the second round strict would hang a rank that hears of a proper exit as a crash. So there are now three, and only the last forgives.
Some round has to be the last, so a failure in those moments still has the old outcome.
