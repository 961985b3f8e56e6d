# A host that falls silent before it has been heard is noticed late

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open until `d20d084`.** In part (K33).

**How it showed.** With no `--restarts`, the other ranks waited in `halyard_init` until the start-up deadline, or until the hub had heard nothing for 30 s.

**Cause.** Silence does not count before a rank has been heard once, and only jobs with restarts had the hubs' word stand in for it.

**Fix.** Every job's launchers give signs of life while their ranks join. A launcher whose ranks wait for a lost host's gives them the verdict, and ends the job.

**What is left.** That takes about 5 s, and 27 s in a job of over 32 hosts, whose [first packets are slow](../cold-start.md). Signs of life come once a second, and a pause of 1.5 s must not end a job.
A rank that is stopped by itself at that moment, inside a wrapper, is noticed only at the deadline.

**An attempt.** With a sign of life every 0.25 s, and a limit of 2.5 s in place of 4, the answer came within 3 s, and a cut of 1.5 s was survived. But the signs go over TCP, which backs off. Five hosts were kept joining
by a slow route, and lost 30% of their packets for 6 s. Six of ten such healthy jobs then lost a rank, against one of ten with the old limits. At 15% none did. That is the worse bug, so the change was not kept.
The ranks' own datagrams cannot decide it, since an observer that has never been heard may only be behind a route that takes seconds to open.

**Test.** `launch.InInit`. What is left: `known_bug.late_answer_in_init`.

**Cost.** With no `--restarts`, a launcher that is stopped for 5 s while other hosts' ranks wait to hear their observers now ends the job.

**Removed** by [restarting every rank](../restarts.md). The keepers watch every host from the launch. `launch.LateInInit` is the test.
