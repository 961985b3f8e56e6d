# Fortran's constant empty list of fields exchanges them all

**Found by** a tester of the clients.

**Removed.** [C can see that list](../fortran-arrays.md#intrinsic-types-only), and refuses it with the cure (`fortran.empty_list`). The rest of this page tells how it stood before.

**How it showed.** `halyard_grid_exchange(grid, [integer ::])` filled every field's ghost cells. A list that is computed, and empty, fills none.

**Cause.** gfortran 12 gives that constant a null address, and `present` is false for such an array.

**Tried.** Asking `present` in the public procedures themselves, and passing no optional argument on, was built and run. It is false there too, so that was undone.

**Rejected.** A second procedure whose list is not optional would break a caller that passes on an absent list of its own.

**Test.** `known_bug.fortran.ConstantEmptyList`.
