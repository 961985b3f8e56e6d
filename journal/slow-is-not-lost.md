# Slow is not lost

**The problem.** A store took silence for loss, part by part. On a slow link or disk it [gave up](bugs/slow-link-loses-a-checkpoint.md) checkpoints that were [whole](bugs/busy-store-counts-as-lost.md).

## When to ask again

| Option | Outcome |
|---|---|
| A longer timer | Not tried. Any timer is too short for some queue. |
| The mesh says when a connection broke | Not tried. It also drops frames from its queue and at relays, and the simulator loses messages at will. |
| Number the questions to a host | Chosen. A host answers in order, so an answer shows that every earlier one has come or is lost. A question for no blocks serves as a probe. |

One account for each pair of hosts bounds what is in flight, and tells every part that waits there when anything has moved.
The first try turned to another source as soon as one missed a search, or sent nothing for a quarter of the timeout: 30 MiB crossed the link for 24.
Counting that host's pieces as progress too was a wrong guess at the cause, and changed nothing there. A source now has 4 s if it has stopped offering, and otherwise half the timeout.

## A store that is busy

Reading in slices would have changed every user of the holdings, and a second thread would have needed locks on them. Instead the launcher's loop, which never touches the disk, answers `Working`
if the store's thread is late and has finished a read or a write since that host last asked. A stalled disk finishes none, and so still meets its deadline.
A fetch heeds that word only from hosts whose answer it awaits. Otherwise a part that is truly lost would be awaited for as long as any host is busy.

The store is given its time from outside, so one clock that leaves out its own delays mends all its deadlines at once.

That kept the checkpoint, but with disks that need 11 s for a host's state the restore still took over 88 s, since repairs read each file once more than they had to. Without that read it is within the 88 s.

## What goes first

A new save waits for a hand-over only if the leaver has notice. A drain has no deadline, and after a loss a new save restores the redundancy as well as a repair does.
Waiting in those cases would let a repair that cannot end hold up every save.
