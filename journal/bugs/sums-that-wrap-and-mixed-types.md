# Sums wrapped around in silence, and a mixed group compared only sizes

**Found by** a model that read the manual of 3db911ab, which admitted both. There is no script.

| How it showed, and why | Fix |
|---|---|
| Python's unsigned sums wrapped, [for the sake of checksums](python-reinterpreted-values.md) | They raise `OverflowError`. A checksum asks for `"wrapping_sum"`. |
| An atomic add wrapped | The old value shows it, so the call raises, unless it is a `"wrapping_add"`. The word has wrapped by then. |
| Any sum wrapped beside a member in C or Fortran, which would not make Python's second reduction | The library makes that reduction, for every member. Python raises, and the others get the wrapped total as before. |
| Fortran's integers arrived as Python's reals, since each language numbered its types in its own way | A type has a part for each language, and one that they share |
| Two Python members' types were not compared if a member in C came first, since each call was compared with the first alone. Nobody knew of this one. | The first call takes on the parts that it lacks |
| Nor were the ends of an edge between two Python members of such a group | Only an edge to another language leaves the check out |

**Tests.** `python.agreement`, `python.mixed` and `fortran.beside_python`. The test that unsigned sums wrap now asks for that.

**Cost.** In a job with a Python rank, the other ranks look through their integers before each sum. Programs that relied on wrapping must say so.

**Rejected.** A loop of compare-and-swap would leave the word unwrapped, but takes two round trips at best, and can starve.

**What has no fix.** C's broadcast and allgather take a `void*`, and its fields and strips give an integer only a size, so there is no type to compare with. A signal's add fetches nothing.
