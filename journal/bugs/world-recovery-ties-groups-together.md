# After a recovery of the world, a cut between two groups evicted a member of one

**Found by:** not recorded.

**How it showed.** Ranks that had made smaller groups recovered `HALYARD_WORLD`, or made a halo object on it. A cut between two neighbours in the world's tree then evicted one, though they shared no group and no data passed. Apart forbids that.

**Cause.** A process released its partners in that tree [when it made its first smaller group](../apart.md#who-needs-whom). Those calls connected them again, for good.

**Fix.** It releases them again after each of them, except those that another group, a halo object or `halyard_connect` has named since.

**Tests.** `faults.apart_after_recovering_the_world` and `faults.apart_beside_a_halo_on_the_world`.

**Cost.** Such a call waits for its last messages to be acknowledged.
