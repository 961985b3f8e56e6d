# A Fortran member could not broadcast or gather with a member in C or Python

**Found by** a tester of the clients.

**How it showed.** Each such call gave `HALYARD_MISMATCH`, since one member had made a reduction and the other had not.

**Cause.** The module compares the members' types in a reduction of its own. [The cure for Python](python-with-c.md) had not been made here.

**Fix.** `compares_types` now says which binding a rank has joined from. Where the members differ in that, the module makes just the calls that C would, and passes its refusals on as those calls.

**Test.** `fortran.mixed`.

**Cost.** A token has 62 random bits. A broadcast or an allgather looks at each member's endpoint, with no communication. A mixed group compared only sizes, until [a later fix](sums-that-wrap-and-mixed-types.md).

**What is left.** A rank that joins from C and then calls the module passes for C. If every member of a group has joined from C, the module still makes its reduction, so they must all use it.
