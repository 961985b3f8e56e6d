# The minimum or maximum of a quiet NaN ended a program that traps invalid operations

**Found by** a tester of the core.

**How it showed.** With `FE_INVALID` unmasked, as `gfortran -ffpe-trap=invalid` has it, `halyard_allreduce` killed the parent in the tree of the rank that had the NaN.

**Cause.** `<` is a signalling comparison.

**Fix.** The values' bits are compared as integers. `std::isless` would not be enough, since a compiler that assumes no traps may use the same instruction for it.

**Test.** `Allreduce.MinAndMaxOfAQuietNanAreNoInvalidOperation`.

**Cost.** A few integer operations for each element, which were not measured.

**In OpenSHMEM.** A tester of the clients found that its maximum and minimum still compared a NaN. They now compare only numbers, at the cost of a branch for each element. `min_and_max_propagate_a_nan_from_any_pe` in `shmem.collective` looks at the flag.
