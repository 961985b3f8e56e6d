# A host that had healed was blamed for the next host's cut

**Found by** the outside check of the promises.

**Open.** No fix has been tried.

**How it showed.** One of five hosts lost TCP for 3.5 s, was evicted, healed, and had its ranks replaced. A host with a lower index then lost TCP, and one to three of the first host's new ranks were evicted too (P40, P45).
That was so in 12 of 62 such cuts that came within 7.5 s of each other, and in none of 24 that came later. No data was wrong, and no answer was late. On three hosts it might cost the majority, which was not tried.

    HALYARD_PATHS=tcp python3 tests/audit/run.py FOLDER --variants bulk --hosts 5 --ranks-per-host 3 --teams 1 --loss 0.01 \
        --kinds cut_tcp --calm 0.3 --rounds 30 --seed 32700021

**Cause.** By reading. `PartitionReports::loser` counts the pairs that have led to an eviction for 7.5 s, so as to follow [a cut that spreads](../spreading-cut.md). The healed host's old pairs tie with the other's new ones, and the higher index loses.

**Left to try.** Forgetting such a pair once its two hosts have exchanged data again.

**Test.** `known_bug.healed_host_is_blamed`, in the simulator. It passes if the second cut comes 8 s later.
