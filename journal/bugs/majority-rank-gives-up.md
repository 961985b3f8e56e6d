# Ranks on the majority's side of a cut put themselves out

**Found by** the review of `1ca4a8b`, which wrote the script.

It took a bare majority, and a rank that had missed one host just before the cut (`majority-rank-gives-up`; seed `spares 7001648`).

**Cause.** Its verdict was overdue, and most of its observers had gone silent after the suspect. It took that for its own deafness, though they were the ones cut off.

**Fix.** Not if it has heard a majority since it lost them. `BareMajority.*` and that seed fail without it. It costs nothing.
