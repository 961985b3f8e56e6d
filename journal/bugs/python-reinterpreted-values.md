# Python members read each other's bytes as other values

**Found by** the review of `1ca4a8b`, which wrote the script.

An allgather of 0 and 2.5 gave 4612811918334230528 (`python-collective-dtypes`). Fields of `>i4` and `<i4`, or of float16 and int16, were exchanged with each
other (`python-field-dtypes`), and so were a halo's strips. A sum of two 2\*\*62 was negative, and an int32 of 0 was at least 3,000,000,000 (`python-integer-overflow`).

**Cause.** The library compares sizes and a few types, and the binding left all comparing to it. It also let any bit pattern stand for a word's value.

**Fix.** A collective call first reduces a digest of its dtype and shape, and raises `Mismatch` at every member. That round also says whether any term is large enough
for a sum to overflow. If one is, the high and low halves are summed apart, and a total that does not fit raises `OverflowError`. A value must lie in its word's own range.
A replacement makes grids and halo objects alone, so those cannot have such a round. Instead an unusual dtype goes into the field's name, and into the edge's tags, which the
library compares at each recovery too.

**Kept** until [a later fix](sums-that-wrap-and-mixed-types.md). Sums of NumPy's unsigned types wrap, as they do in NumPy and C, because checksums rely on that.

**Cost.** One more small reduction in each broadcast, allgather and reduction, except a reduction of reals with at most one axis. A group with [members in C](python-with-c.md) leaves
all of this out.

**Tests.** `python.agreement`.
