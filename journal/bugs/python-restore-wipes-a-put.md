# A Python member's restore wiped the put of a member in C

**Found by** a tester of the clients.

**How it showed.** A group had a member in C and one in Python, with a symmetric array in the state. The first put of the loop was signalled, and its bytes were gone, in every run and with no fault.

**Cause.** The package restores into new arrays, and copied them into the symmetric ones only after the library's restore had ended. Just a reduction of its own held the peers back until then, and
[a mixed group](python-with-c.md) makes none. Nor did one whose symmetric memory had all been made by code in C.

**Fix.** The symmetric arrays are written inside the restore, before its last agreement, by a function that the package gives to `halyard_checkpoint_on_restore`.

**Tried.** A member in C makes no call in which it could be held back. The library cannot restore straight into the symmetric arrays, since only the restored table says which entry had which.

The callback at first referred to its object, which kept a closed checkpoint's state until a cyclic collection. A tester of the fix found that.

**Test.** `python.mixed`, and `python.Restores` for the closed checkpoint.

**Cost.** A new call.

**Since then,** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array) has removed the cause, and this fix with it: the library restores straight into the program's arrays.
