# Two short pauses in turn cost healthy ranks

**Found by** the outside check of the promises.

**Open.** No fix has been tried.

**How it showed.** Some hosts are stopped for 1.5 s, and all the others are stopped for 1.5 s just before those wake. No rank has failed (P40), but the two sides do not meet for nearly 3 s.
In the cases that were read, ranks of the side that woke first found no majority and went out, just as the other side woke. They were replaced, and no data was wrong.

This lost ranks in 5 of 80 rounds at `8739fed`, with packet loss and without, and in 2 of 20 at `6f972c4`. The pauses had overlapped by 0.07 to 0.2 s.

    HALYARD_PATHS=tcp python3 tests/audit/run.py FOLDER --variants bulk --hosts 5 --ranks-per-host 3 --teams 1 --loss 0 \
        --kinds staggered_short_pause --rounds 20 --seed 900001

**Cause.** Not known. The side that woke first had been awake for about 1.4 s, so some of its own pause seems to count as the others' silence.

**Test.** `known_bug.two_pauses_in_turn`, in the simulator. The audit's parts of *puts* each have one such round.
