# Two hosts and a spare ended if a host died before the spare had its vote

**Found by** [the audit](../audit-record.md).

**How it showed.** A host died within some tens of milliseconds of the founding, when its ranks were already running. The other had no majority.

**Cause.** A spare is no founder, since two hubs that saw different spares would propose different jobs. It gets its vote two versions later, and the ranks did not wait for that.

**Fix.** The roster says whether a spare was waiting, though that is no part of the job's id. If so, each of two hosts starts its ranks only once its own record has a third keeper.
A host that dies earlier has died before any `halyard_init` could return, and the start fails as if it had not turned up.

**Test.** `sick.LateVote`, which widens the moment by stopping the spare.

**Cost.** Those milliseconds at the start, or 5 s if the spare has died or cannot reach the hosts.
