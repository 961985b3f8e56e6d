# A followed allocatable that had grown was saved in part

**Found by** a model tester of 3db911ab, who left a lead and no script.

**How it showed.** After `history = [history, x]` a save kept only the array's first size. A restore would have overrun one that had shrunk.

**Cause.** `halyard_checkpoint_add_pointer` read the address out of the variable's descriptor each time, and the size only once.

**Fix.** The binding gives the library a function that reads the size too. A save or restore fails if that has changed, or the array has come to have gaps. It knows only gfortran's descriptors.

**Test.** `fortran.resized`.

**Cost.** None.
