# Recovering an OpenSHMEM program

## Freeing locks that nobody knows about

A lock is a `long` anywhere in symmetric memory, with no call that creates it. Recovery must free them all.

- *Each PE remembers the locks it has used, and clears them.* This fails when only the dead PE ever used a lock: its name is in
  the tail word on another PE, which has never heard of that address.
- *The lock's home PE is told of each lock.* That is another round trip, and memory that grows.
- *The tail carries the recovery epoch, and a tail from another epoch is free.* Recovery then only agrees on a number. Taking a
  lock is still one swap.

We took the last. The tail has 20 bits of rank and 12 of epoch. So a lock that a dead PE held, and that nobody touches for
exactly a multiple of 4,096 recoveries, would look held. `forgotten_lock` in `tests/shmem/programs/recovering.c` is the case
that the first option gets wrong.

## A healthy team can hang a recovery

We first gave each team an independent group, so that "other groups carry on". The recovery test hung in its first run, on
impaired paths. PE 0 had crashed. PE 2 saw that in a wait and went to recover the world. PE 3 had not seen it yet, and had
entered a reduction on the team {2, 3}, in which nobody had failed. Each waited for the other, with no deadline.

Independent groups are right when their members give up only for their own group's failures. In OpenSHMEM they cannot, since a
wait does not say whom it depends on. We weighed:

- *Recovering the world breaks every group.* That would change the contract for the programs that it was written for.
- *A team breaks when a recovery of the world begins.* A PE that gives up and finalizes would still leave its team waiting.
- *A team breaks whenever the world does.* Nothing can wait for a PE that has given up.

We took the last, as `halyard_group_create_within`. The test now puts PEs 2 and 3 in that position on purpose.
