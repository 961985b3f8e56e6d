# Two ranks in different halo objects were told only once the whole job stood still

**Found by** a tester of the core.

**How it showed.** Two neighbours exchanged two halo objects in opposite orders, while a third rank computed for 30 s. They were told after 41 s, and not after 10.

**Cause.** A member in an exchange only answered the question of one in a collective call or a recovery. It asked none itself.

**Fix.** A member that has waited long, and is behind a neighbour in another object, publishes that order of the two exchanges. If the opposite order is published too, it says that it waits and what it has yet to start.
A neighbour in both objects that stands the other way round is then certain. As before, only processes with one thread take part.

**Tests.** `collective.OneThread.ExchangesInDifferentOrdersAreAMismatch`, and `ExchangesThatOnlyStrangersOrderDifferentlyAreNoDeadlock` for a correct program that comes close.
`Standstill.OfExchangesIsAMismatch` now waits on a second thread, so that it still needs a standstill.

**Cost.** After 10 s of waiting, one broadcast for each such pair of exchanges. To let every waiting rank speak at once would cost one for each rank, whenever one is slow.
