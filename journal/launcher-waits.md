# Where the launcher waits

Every wait needs a way to end. This lists them all. *The deadline* is `HALYARD_STARTUP_TIMEOUT`; a launcher that may be cut off has `HALYARD_REJOIN_TIMEOUT` instead.
A signal or another host's ending ends each wait in the event loop too. The waits in bold had [no end](bugs/spares-that-never-end.md).

| For | Where | What ends it otherwise |
|---|---|---|
| The rendezvous's name, a connection, a proof | `hub_client.cc` | 8 s for a connection, and then another try; the deadline |
| The other hosts, or a job to stand by for | `rendezvous.cc` | The deadline |
| A running job's call to a new hub | `hub.cc` | 0.5 s |
| The index that it was started with | `takeover.cc` | The deadline, if the job never lost it; the job's end |
| The hosts' addresses, the ranks' endpoints, a PMI barrier | `rendezvous.cc` | A rank's exit, a lost host (whose address the hub gives, with `--restarts`), and for endpoints the ranks' own deadline |
| A takeover, before the ranks have met | `supervisor.cc` | 20 s |
| Work, as a spare or **as a holder with no ranks** | `rendezvous.cc` | The job's end; the deadline, counted from when no hub hears a host that has ranks |
| **The table of a running job** | `takeover.cc` | The news that it has finalized; the deadline |
| Confirmation that it still holds its index | `restarts.cc` | 2 s if a rank here is in the job; a new placement; the deadline |
| A replacement to join | `missing_ranks.cc` | The news that the job has finalized; the deadline |
| A stopped rank | `rank_process.cc` | The failure timeout and 1.5 s |
| An evicted rank to exit | `rank_process.cc` | 1.5 s, and then `SIGKILL` |
| A core dump | `local_ranks.cc` | For the replacement, a quarter of the deadline. For the launcher's exit, a second signal. |
| A majority for a change | `placement/coordinator.cc` | The missing ranks' deadline |
| The ranks of a move, and the new placement | `drains.cc` | See [draining](../docs/spares.md#draining-a-host) |
| Its own ranks, while they run | `launcher.cc` | Nothing: that is the job. After an ending, `HALYARD_GRACE`, 3 s or 1 s, and then `SIGKILL`. |
| The other hosts to be done | `rendezvous.cc` | The hubs lose them: 1.5 s after a hang-up, 30 s of silence, or 20 s at a new hub. A silent hub is dropped after 20 s. |
| A hub's launcher to give the last word | `rendezvous.cc` | The same, at that launcher |
| A failed rank's exit status | `launcher.cc` | 2 s |
| Every host to hear of an abort | `supervisor.cc` | The rank stops waiting after 0.5 s. |
| Its callers to leave, and its last messages to go | `rendezvous.cc` | 3 s, and 1 s twice |
| **Its output to be read** | `launcher.cc` | The reader's exit; after a signal, the ranks' own time, or 1 s |
| The orphan killer to take a pidfd, or to exit | `orphan_killer.cc` | 1 s; it is continued if it was stopped |

Three waits are the kernel's, and end only when it answers: an `exec` or a read of the input from a file system that hangs, and a killed rank that is in an uninterruptible call. The other
hosts then find this one silent, or its rank missing.
