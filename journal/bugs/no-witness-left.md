# A host that lost TCP to all its observers kept its place

**Found by** the outside check of the promises.

**How it showed.** In a job of three to eight hosts, with several ranks on each and a spare free, host 0 lost TCP while heartbeats passed. Only rank 0 was evicted. It was replaced on the same host, and evicted again every 4 s,
until its restarts were gone after 80 s (P113). No data was wrong.

**Cause.** A machine [is evicted whole](host-that-passes-no-data.md) if its pings reach none of its witnesses, and a host in a broken pair with it could be no witness. The root of a tree is stalled towards every host, so it had none.
Its host's other ranks talked only to it, and lived on, so the host was not lost.

**Fix.** A process that has no other witness pings the other ends themselves, if it still hears at least two of them. One alone would only repeat the stall.

**Tests.** `DataWitnesses.*`, and `test_a_host_that_loses_its_data_to_every_other_*` in `spares.YieldingToSpare`, fail without the fix. The check's own program now runs on during the cut, on 3, 5 and 8 hosts.

**Cost.** Such a cut costs all the host's ranks even if it heals just after the verdict, as it did for any other host. As before, no such pings are sent within 10 s of a sign of congestion.
