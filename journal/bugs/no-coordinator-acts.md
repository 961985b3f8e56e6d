# No coordinator acted, though most hosts lived

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `coordinators-without-ranks-see-no-loss`: both coordinators ran no ranks, and so heard no verdict. `twelve-coordinators-lost`: nobody looked beyond the first twelve voters.
`two-fifths-hold-half-the-voters`: at 125 hosts, a run of two fifths held half of the voters.

**Cause.** The list of coordinators was cut at twelve, and counted any voter that answered. The voters' stride was tested for a few sizes only.

**Fix.** A voter with no ranks does not count as working. The list goes on past twelve when those have all failed. The stride is chosen so that no such run holds half of the voters.

With no limit on the list, competing coordinators made a fifth as many changes in the simulator's chaos. So one that is past the twelfth waits a turn before it acts.

**Test.** `tests/spares/coordinators_test.cc`. The loss of half of the voters, which that last script shows with `FEWEST=1`, has [its own page](half-of-the-voters.md).

**Cost.** 0.6 s more for a takeover after the first twelve voters are lost.
