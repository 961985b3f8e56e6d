# Fortran refused a plain variable for what had been there before

**Found by** a tester of the clients.

**Removed** by [taking only intrinsic types](../fortran-arrays.md#intrinsic-types-only). Nothing searches the bytes now (`fortran.sent_types`). The rest of this page tells how it stood before.

**How it showed.** A broadcast into a local variable of a plain derived type stopped with "a derived type has an allocatable or pointer component".

**Cause.** [The search for components](fortran-allocatable-component.md) read the receiver's variable, which had not been set. An earlier call had left an array's descriptor there on the stack.

**Fix.** What is only written is not searched: a broadcast's variable away from the root, an allgather's result, a get's destination and an unpacked strip. A root that finds a component tells the other members, so that all refuse.

**Test.** `fortran.sent_types`.

**Cost.** A destination's array component that is allocated or associated, where the sender's is not, can be overwritten with the sender's, and its memory is not freed.

**What is left, and why.** An old descriptor in an unset part has the same bytes as a pointer component that is associated, and gfortran tells nothing else about either type.
