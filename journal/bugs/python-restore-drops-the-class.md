# A Python restore gave back a plain array for a subclass

**Found by** a review of the code.

After a restore, an `np.matrix` in the state was an `ndarray`, so `*` multiplied element by element, and the result was wrong with status 0. A record array, or an array with a unit, lost its attributes.

**Cause.** Since [the cure for aliases](python-restore-aliases.md), an entry that the program has replaced gets a new array, which was always a plain one.

**Fix.** The new array has the class of the entry, and takes its attributes as a copy would. If the failure has left no such entry, it has the first one's class.

**Tried.** Keeping an empty array of that class as a model. Some classes refuse to be empty.

It was found by running 55 small programs on the binding from before those cures and on the present one. Four more of them had been right, and were refused:

| Program | Fix |
|---|---|
| Its state is a read-only mapping, and it works in place | A restore assigns only the entries that change |
| One member broadcasts a record array, and another a structured array with the same fields | The digest leaves out the class of the elements |
| One member sums an integer, and another an array of one integer | A reduction compares only the count of a value with at most one axis, as it did for reals |
| It lets go of a field's array, and goes on writing to it by its address | An array whose cells change is not taken for [a forgotten bind](forgotten-bind.md) |

**Cost.** The last needs a digest of that array, at up to 20 exchanges.

**Tests.** `python.Restores`, `python.agreement` and `python.ForgottenBinds`.

**Since then,** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array) has removed the cause, and this fix with it: the library restores straight into the program's arrays.
