# A returning spare never asked the rendezvous

**Found by** a model tester of 3db911ab, whose part was the launcher. Script: `returning-spare-never-asks-the-rendezvous`.

**How it showed.** A spare was cut off while every host was rebooted in turn. On its return it exited with 1, though the job ran.

**Cause.** Once a member, a launcher called only the members that it knew.

**Fix.** One that is cut off calls the rendezvous again, and tries the members that it is shown there.

**Test.** `spares.ReturningSpare`.
