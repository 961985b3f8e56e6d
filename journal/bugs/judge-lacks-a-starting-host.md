# `halyard check` called a true report of a failed start false

**Found by** the project's own tests.

**How it showed.** `faults.second_faults` failed under the thread sanitizer: "nothing had happened to rank 1 (incarnation 4, on host -1)", during a storm of kills on its host.

**Cause.** The rank was killed inside `halyard_init`, late enough for another's `halyard_init` to name it. That other has no job yet, and cannot ask for the host.
The judge compared the fault's hosts with none.

**Fix.** It takes the host from those logs of the rank that may be that process's. The fault must still fall between the log's start and the report, and at most 3 s before that.

**Test.** `JudgeFailures.FindsTheHostOfAProcessThatAFailedStartNames`.

**Cost.** None.

## A guest that was sent home before it had joined

`faults.stranger` failed once on starved cores: "rank 5 (still starting, on host 1) crashed, hung or was killed". It had started as a guest over 3 s after its host was lost,
and its launcher ended it because the replacement had come. The judge knew guests only by their joining. Now a process also counts as one if its rank's next process
joined at home, on another host. The test is `JudgeFailures.LetsAGuestBeSentHomeBeforeItHasJoined`.

## A kill in `halyard_rejoin`, judged by another host

`faults.own_faults` failed once, when a restart took over a second and the next kill fell inside it. That fault is recorded against the incarnation that its victim had left,
and a host that judges alone lacks the log which links the two. It now lets the fault explain, for 3 s, a failed start that names the same rank in the next incarnation.
The test is `JudgeFailures.OfOneHostLetsAKillElsewhereFailTheNextStart`.

## An order that a restart swallowed

`faults.one_host` failed once with "it missed the recovery". The restart after a kill took 1.6 s, so the order to compute, which was to hold the next restart open, came during it and was lost.
The injector now waits up to 2 s for that rank to be at work. The schedule is the same.
A rank is not at work, and so takes no step, from the return of `halyard_rejoin` until its set-up is over. That used to begin a moment later, with its new log. The test is `Injector.KeepsAnOrderForARankThatIsRejoining`.
