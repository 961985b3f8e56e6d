# The job ended while a spare was free

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `one-host-cannot-exec`: one host could no longer start the program, and aborted the job everywhere. `spare-keeps-first-jobs-table`: a guest came home after a second `halyard_init`, and was given
the first job's table.

**Cause.** A failed `exec` was always taken for the user's mistake. A holder with no ranks hears nothing of the job's processes, but kept the table that it had fetched.

**Fix.** A replacement that cannot be started is an attempt that failed before joining, so the host yields after four. A launcher asks for the table again when it gets its first ranks.

**Test.** `launch.Waits`: `test_a_host_that_cannot_start_the_program_any_more_yields_to_a_spare`. `SpareTakesIndex.AndAsksForTheTableAgainWhenItsGuestComesHome`.

`lasting-cut-leaves-spares-idle` had another cause: the replacement's recovery waited out the start-up timeout across the cut, so the second eviction, on which its host yields, never came. That is
[mended](recovery-across-a-cut.md), which `spares.YieldingToSpare` shows.

**Cost.** With no spare, a program that has vanished is tried until the start-up timeout.
