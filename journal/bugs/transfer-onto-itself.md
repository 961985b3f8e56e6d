# A put or a get within one rank smeared its first element

**Found by** a tester of the clients.

**How it showed.** `put(a[1:], a[:-1], own_rank)` left every element equal to `a[0]`. So did a get, and the strided forms, in every language.

**Cause.** The copy goes upwards, and overwrote what it had yet to read.

**Fix.** Such a transfer goes through a buffer. Python, which makes several calls for an array of three or more axes, takes its own copy.

**Tests.** `Transfer.WithTheCallersOwnRankMayOverlapItself`, and `test_one_with_the_callers_own_rank_may_overlap_itself` in `python.calls`.

**Cost.** A comparison in each put and get, not measured. A strided transfer with the caller's own rank is buffered whenever a local block lies between its first and last remote ones.
