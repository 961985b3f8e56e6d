# A host that did not list its files was taken to have none

**Found by** a review of the code.

**How it showed.** By reading, and then with a stopped launcher. A new job's group whose files were on that host got a warning after 10 s, and started from nothing or from an older step.

**Cause.** An error would have let one group's lost host keep the others from starting, so there was none.

**Fix.** A host that is lost gives up its index, and one that is only silent does not. A new job now asks the second kind again until it answers, and after `HALYARD_STARTUP_TIMEOUT` every member gets `HALYARD_NO_RESOURCES`.
A running job does so only if it cannot reach its newest checkpoint otherwise. A host that is lost meanwhile is [an absent machine](files-on-absent-machines.md), and is named in a warning.

**Test.** `moves.SilentHosts`.
Every case of it fails against the library and launcher of `1ca4a8b`.

**Cost.** With local directories, a stopped launcher holds up the first restore of every group.
