# A host that had healed was blamed for the next host's cut

**Found by** the outside check of the promises.

**How it showed.** One of five hosts lost TCP for 3.5 s, was evicted, healed, and had its ranks replaced. A host with a lower index then lost TCP, and one to three of the first host's new ranks were evicted too (P40, P45).
That was so in 12 of 62 such cuts that came within 7.5 s of each other, and in none of 24 that came later. No data was wrong, and no answer was late. On three hosts it also took ranks of the host that was never cut, and in the simulator it ended the job.

    HALYARD_PATHS=tcp python3 tests/audit/run.py FOLDER --variants bulk --hosts 5 --ranks-per-host 3 --teams 1 --loss 0.01 \
        --kinds cut_tcp --calm 0.3 --rounds 30 --seed 32700021

**Cause.** `PartitionReports::loser` counts the pairs that have led to an eviction for 7.5 s, so as to follow [a cut that spreads](../spreading-cut.md). The healed host's old pairs tie with the other's new ones, and the higher index loses.

**Fix.** Once both hosts of such a pair have all their ranks again, the pair may have healed, or one host may be another machine. So the loser is first chosen without those pairs, and they count only if that leaves both ends
in as many pairs. Forgetting a pair when its hosts exchange data again was not built: they need never do so, and both ends of the next cut would have to learn of it.

**Tests.** `HealedHost.*`, in the simulator, fail without the fix. `SlowlySpreadingCut.*` passes as before. The command above lost no healthy rank in its 30 cuts, nor did 12 such pairs of cuts on three hosts.
In 120 simulated jobs of 5 to 8 hosts, one or two hosts lost their data every 5 s. That cost 107 healthy ranks before, and none now.

**Cost.** Where two hosts lose their peers one by one over 12 s, 120 such jobs lost 158 healthy ranks, against 154. With one such host, or 12 of 125, they lost as many as before.
If the next cut breaks one pair only, and the healed host is an end of it, that end still goes. Nothing
tells that from a cut that spreads, and one of the two must go.
