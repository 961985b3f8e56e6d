# Two short pauses in turn cost healthy ranks

**Found by** the outside check of the promises.

**Open.** A cure would break the 3 s, and those win.

**How it showed.** Some hosts are stopped for 1.5 s, and all the others are stopped for 1.5 s just before those wake. No rank has failed (P40), but the two sides do not meet for nearly 3 s.
In the cases that were read, ranks of the side that woke first found no majority and went out, just as the other side woke. They were replaced, and no data was wrong.

With recovery in place, this lost ranks in 5 of 80 rounds, with packet loss and without, and in 2 of 20 on another build. The pauses had overlapped by 0.07 to 0.2 s.

    HALYARD_PATHS=tcp python3 tests/audit/run.py FOLDER --variants bulk --hosts 5 --ranks-per-host 3 --teams 1 --loss 0 \
        --kinds staggered_short_pause --rounds 20 --seed 900001

**Cause.** [The lease](../membership-heartbeat-vector.md#one-side) of the side that paused first runs out, if that side is the minority. It was last in touch at its last heartbeat, up to 0.2 s before its pause, and the majority
wakes up to 3 s after that pause began. In the simulator a rank is lost only if the pauses overlap by less than 0.25 s.

**Why no rule can keep it.** Take a second run, in which the first side goes mute just after that heartbeat, and deaf at the moment when the rest would have paused. Until the rest wake, it receives the same datagrams in both
runs. In the second its calls are due their answer 3 s after the heartbeat, which is when the lease ends, and at 3.1 s it may be replaced. The only answer that it can give without a majority is that it is out.

**An attempt.** With a lease of 3.3 s, and 3.4 s for its proof, none of the 40 seeds of the test lost a rank. But the second run was then answered 3.1 to 3.3 s after the pause began, and every takeover waited 0.3 s more. So it was not kept.

If whole machines pause, and lose what is sent to them meanwhile, each side has missed the other since the first pause. That looks like a crash during a pause, which is due its answer as soon. It costs ranks
at overlaps of up to 0.8 s in the simulator, since a verdict must be given early enough to spread.

**Two attempts for whole machines.** A process that woke did not count its pause, or 0.4 s of it, as remote peers' silence. Five simulated hosts paused in two turns, 40 times at each overlap. In 120 other runs one host crashed, and the rest paused up to 1 s later.

| Not counted | Ranks are lost at overlaps of up to | The crash is answered by |
|---|--:|--:|
| nothing, as it is | 0.8 s | 2.9 s |
| the whole pause | 0.4 s | **3.8 s,** and late in every run |
| 0.4 s | 0.4 s | 2.9 s |

Neither cures it, since the lease still runs out. The second passed the membership tests, but was not kept either. It only narrows the window, and each stall of the observers for 0.6 s puts a true verdict off by 0.4 s, of the 0.7 s that it has to spread.

**Tests.** `known_bug.two_pauses_in_turn`, in the simulator. `Waking.TwoPausesInTurnCostARankOnlyWhenACutThatLooksTheSameIsDueItsAnswer` plays both runs, and fails with the longer lease.
The audit's parts of *puts* each have one such round.

It is also listed as a [limit](../../docs/semantics.md#conditions). It costs one restart. A model tester of 3db911ab showed it again, with `known-two-short-pauses-fail-ranks`, so its expected failure is back.
