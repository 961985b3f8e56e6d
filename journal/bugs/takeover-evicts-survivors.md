# A spare's admission cost the survivors their majority

**Found by** the review of `1ca4a8b`, which wrote the script.

Healthy ranks excluded themselves as the spare's ranks were admitted (`takeover-evicts-survivors`).

**Cause.** The newcomers were counted at once, under a host that had last been heard before it was lost.

**Fix.** A host with no voter is not missed for the time before its latest admission. This decides only when a process gives up; the lease makes no such allowance. `Takeover.CountsNoSilenceAgainstASpareFromBeforeItsAdmission` fails without it.
