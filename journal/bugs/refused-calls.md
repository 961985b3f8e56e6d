# A firewall's refusal was taken for an exit

**Found by** a model tester of 3db911ab, whose part was the launcher, and another whose part was resumption. Scripts: `rejecting-cut-ends-the-job`, `second-job-runs-behind-a-rejecting-firewall`.

**How it showed.** A network that rejected packets for 12 s ended a healthy job. First hosts that came back behind such a firewall ran a second job beside the first.

**Cause.** A refused call counted as proof that a launcher had gone.

**Fix.** It counts only on loopback. Elsewhere a keeper has gone only by its own word, over a proven connection. An orderly close of such a connection would be good evidence too, but a killed process resets it if it has unread bytes, so the outcome would be a matter of chance.

**Test.** `spares.RejectingCut` and `spares.Notes`, whose test that a refusal lets a job begin has become its opposite. `spares.LongCuts` had a host exit at a refusal, and now demands that it exit at its timeout.

**Cost.** If half of the keepers are killed, or a job ends while a launcher is cut off, those that are left wait for `HALYARD_REJOIN_TIMEOUT`, as if the machines were off. So does a job with the same secret as one that was killed on its spares.
