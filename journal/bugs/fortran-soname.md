# Old Fortran programs crashed on the new library, which had the same name

**Found by** a tester of operations.

**How it showed.** The manual's checkpoint program, built against 1ca4a8b, crashed at every rank once the library had been installed again. Others ended in mid-run on an undefined symbol.

**Cause.** Module procedures had gained arguments or gone, and the library was still `libhalyard-fortran.so.0`.

**Fix.** It is now `libhalyard-fortran.so.1`, in a file of another name too. An old program keeps the old file, or the loader refuses to start it.

**Test.** `fortran.soname`. It cannot tell when the number must next be raised.

**Cost.** Fortran programs must be built again to get the module's fixes.
