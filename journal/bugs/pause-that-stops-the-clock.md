# A process whose clock stood still acts after its lease has run out

**Found by:** not recorded.

**Open until `d20d084`.** Fixed wherever anything shows the pause; open for a hypervisor that stops every clock, until the first datagram comes. The lease is timed by `CLOCK_MONOTONIC`, which counts neither, so a process woke with up to 2 s of lease left, though it had been replaced.

**Fix.** A sleep moves the calendar ahead of that clock. Each look at the lease now compares the two. After a jump of 50 ms no wait succeeds, and no frame is applied, until a majority has been in touch again.
A job that had not given the process up goes on, as does one that slept as a whole. Counting the sleep as a pause, with `CLOCK_BOOTTIME`, would have ended every job on a laptop that was closed.
`Waking.AMachineThatSlept*` show it.

Two more cases were once put under the proof below, which does not cover them.

- **The job's own clock shows the pause.** A process that heard a few heartbeats on waking, and was then cut off, acted beside its replacement. A stamp that is over 0.2 s ahead now counts as such a jump.
  `Waking.AProcessWhoseClocksStoodStill*` shows it.
- **Only the coarse clock stood still.** When a virtual machine runs again, that clock shows the old time until the next scheduler tick. The lease is now compared with the precise one. `CoarseClock.*` shows it, with a simulated clock.

**Cost.** Each look reads the precise clock and two coarse ones, which is about 20 ns more for each wait, test or direct access than with the coarse ones alone. Setting the date holds calls up for about 0.3 s.

**Why the rest cannot be fixed.** If no clock has moved and no datagram has come, the process is in just the state that it was in before the pause, in which it had to act. Only a round trip to a majority for every call could tell the two apart.
It acts until it reads any datagram, within 0.2 s, or for 2.5 s if it is cut off too. It can read stale data meanwhile. Nothing that it writes lands, since the others have fenced it.
`known_bug.pause_that_stops_every_clock` shows it.

**Closed** as a [limit](../../docs/semantics.md#conditions), and its expected failure has gone. A lease needs a clock.

## Its files

**Open** (K33). Even with clocks that count the pause, a machine that wakes after the job has gone on lets its old ranks write to files, until their detector or their guard has had its turn. `known_bug.waking_machine` shows it.

No fix on that machine can be whole. A process can be paused inside `write`, after any check that we might make, and only the file's server could then refuse it. We weighed a kernel timer that sends `SIGKILL` at the end of the lease, and did not build it.
It would end ranks that are merely stopped or frozen before they ran again. But in a virtual machine's pause the kernel stops too, and the other cores run on until the signal reaches them. It would also kill, with no error, every job that a scheduler suspends as a whole.
