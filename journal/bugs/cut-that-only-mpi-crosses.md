# A cut that only MPI's traffic crosses is not noticed

**How it shows.** Just two hosts are cut from each other, and their ranks talk only through MPI. MPI waits, and nothing restarts. A program avoids this by naming its partners to `halyard_connect`.

**Cause.** A cut evicts a rank only if Halyard needs that pair, and [MPI does not say which pairs it uses](../serving-pmix.md#relays).

**Open.** These were weighed, and none was built.

| | |
|---|---|
| Take an MPI job to need every pair of hosts | A million connections at 1,000 hosts, or a slow rotation of probes. Cuts that MPI never crosses would restart the job. |
| Read the ranks' sockets from the kernel, and look for retransmissions | It sees only TCP, and needs a second detector that can tell a full link from a cut. |
| Restart a job that makes no step for some time | A guess: a long step looks the same. |
