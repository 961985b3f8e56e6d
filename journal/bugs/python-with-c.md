# Python members could no longer share a group with members in C

**Found by:** not recorded.

**How it showed.** A broadcast, an allgather, or a reduction of integers or of a table gave `Mismatch` in a group of Python and C ranks. So did an edge with a shape, and a field of unsigned integers.

**Cause.** [Python's comparison of dtypes](python-reinterpreted-values.md) makes a reduction of its own, and changes tags and names. A member in C does neither.

**Fix.** A rank says at `halyard_init` whether it compares types, and one bit of its endpoint tells the others. In a group with a rank that does not, Python makes just the calls that C would.

**Rejected.** A round that members in C skip would hold a Python member until they made their next collective call, which may be never.

**Cost.** A new option, `compares_types`, and a call to read it. A token has 63 random bits. A mixed group had only C's checks, until [a later fix](sums-that-wrap-and-mixed-types.md).

**Test.** `python.mixed`.
