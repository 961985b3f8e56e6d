# Old Fortran programs crashed on the new library, which had the same name

**Found by** a tester of operations.

**How it showed.** The manual's checkpoint program, built against 1ca4a8b, crashed at every rank once the library had been installed again. Others ended in mid-run on an undefined symbol.

**Cause.** Module procedures had gained arguments or gone, and the library was still `libhalyard-fortran.so.0`.

**Fix.** It is now `libhalyard-fortran.so.1`, in a file of another name too. An old program keeps the old file, or the loader refuses to start it.

**Test.** `fortran.soname`. It cannot tell when the number must next be raised.

**Cost.** Fortran programs must be built again to get the module's fixes.

## Again, before 0.3.0

The manual's Fortran program, built against 0.2.0, crashed in `halyard_grid_create` on the new library. Four procedures had each gained an optional last argument, which they then read from the old caller's stack.
A model found it by running the old manual's programs. Raising the number would have made users build again, and 0.2.0's own library cannot stay, since it calls a private function that has gone.
So each of the four is now a generic interface, of the old procedure and of one that requires the new argument. The cost is that a caller cannot pass on an absent `costs`, `bits` or `early_set_up`.

`fortran.Linking` holds the procedures' argument lists to those that were released under the same number. It named all four before the fix. It does not compare types.
Ten of 0.2.0's Fortran test programs, built with its module, pass on the new library.
