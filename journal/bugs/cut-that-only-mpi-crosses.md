# A cut that only MPI's traffic crossed was not noticed

**Found by** a checker of the PMIx server. Model testers of 3db911ab then broke its cure, `halyard_connect`, in two ways: `tcp-cut-hangs-mpi-despite-connect` and `cut-hangs-mpi-that-started-after-halyard`.

**How it showed.** Just two hosts were cut from each other, and their ranks talked only through MPI. MPI waited, and nothing restarted. With MPICH 5, a restart waited too.

**Cause.** A cut evicts a rank only if Halyard needs that pair, and [MPI does not say which pairs it uses](../serving-pmix.md#relays). A named pair that is idle is watched only by heartbeats, which a cut of TCP passes.
And the launchers asked whether MPI had started only during `halyard_init`, so they relayed for a job that started it later.

| Option | |
|---|---|
| Take an MPI job to need every pair of hosts | A million connections at 1,000 hosts, or a slow rotation of probes. Cuts that MPI never crosses would restart the job. |
| Restart a job that makes no step for some time | A guess: a long step looks the same. |
| Have each rank look at its own sockets | It cannot before `halyard_init`, where the restart meets the cut. |
| **Have the launcher read the sockets from the kernel** | Chosen |

**Fix.** When the ranks of a job that can restart start MPI, the launchers stop relaying, and exchange all their addresses. Twice a second each asks the kernel for sockets to those addresses on which TCP has had no answer.
One that stays so, and belongs to a rank or its descendant, is given to the library's own `StallDetector`, which pings the other launcher. So no second detector was needed to tell a full link from a cut.

A cut is reported after 4 s, since a lost host looks the same, and must be given up first. That made the planner forget the first cut by the second, as it did for any incarnation that lived 5 s.
It now remembers a cut until there is a new checkpoint. So one restart gets past it with a spare, and two without.

**Tests.** `pmi.Cuts`. It and `pmi.Mpi4py` were also run with MPICH 5.0.2, for which the latter no longer skips its lasting cut.
An all-to-all of six ranks on three hosts ran for 30 s with no restart, once each: at 10 Mbit/s with a queue of 8 packets, at 5 Mbit/s with a queue of 1 s, with 10% loss, and with six cuts of 1.5 s.

**What is left.** If the launchers still reach each other, as when MPI has a network of its own, each restart waits for `HALYARD_STARTUP_TIMEOUT`. RDMA has no such sockets, and there was no hardware to try it on.

**A call that a firewall rejects** leaves no socket either, and Open MPI 4 only warns, so the job still hung. But the kernel counts failed and reset connections. Whenever that count has risen, the launcher calls every other, eight at a time.
One whose calls are all rejected for 4 s is cut off. A full link rejects nothing, so that needs no detector. `pmi.RejectedCalls` tries three rules.
The count does not say whose call it was. So a pair that rejects each other can cost an MPI job its restarts and then that host, though MPI never needs the pair.

**Cost.** Two questions to the kernel twice a second, only in such jobs. A job that meets two cuts with no checkpoint between them gives up a host that had a part in both, however far apart they are.
