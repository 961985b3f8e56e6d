# The rendezvous took a rank's port

**Found by** a model tester of 3db911ab, whose part was the launcher. Scripts: `hostfile-needs-one-port-more`.

**How it showed.** Under `--hostfile`, a job with the documented number of `HALYARD_PORTS` failed in `halyard_init`.

**Cause.** The command chose the rendezvous's port from that range.

**Fix.** It does so only if the range has one to spare, and otherwise takes the next after it. The hub that stands in for a lost rendezvous now keeps to the range.

**Test.** `hostfile.Ports`.
