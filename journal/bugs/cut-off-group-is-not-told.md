# A group on a host that loses the majority is killed with no error

**Open.** It breaks Told. No state is wrong or lost, and the job restarts when the cut heals.

**How it showed.** A job with restarts had two hosts and two groups, and one group lay wholly on host 0. The hosts were cut from each other. The rank whose group crossed the cut had its error after 2.3 s.
The other group's rank stepped for 0.5 s more, was held where its next save was due, and was killed 3.0 s after the cut with no error.

**The cause,** by inference from those times: the save waits for a majority of the keepers, and depends on no rank that has failed. The launcher kills its ranks when its lease runs out.
A task that saves while all its hosts are cut off is held in the same way.

**Its test** is not in `make test`. This failed in 7 of 7 runs:

    python3 tests/audit/run_ring.py cuts FOLDER --seed 1230350003
