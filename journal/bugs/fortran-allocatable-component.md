# A checkpoint saved the address of an allocatable component

**Found by** the review of `1ca4a8b`, which wrote the script.

**Removed** by [taking only intrinsic types](../fortran-arrays.md#intrinsic-types-only). A derived type compiles only in the `_bytes` calls (`fortran.Compiling`). The rest of this page tells how it stood before.

A variable whose type had an allocatable array was added to a checkpoint. The survivor was not restored, and the replacement crashed on its
predecessor's address (`fortran-allocatable-component`). With an allocatable scalar, or a string of deferred length, it was the same.

**Cause.** C is told only the size of a derived type, so only the component's descriptor or address was saved.

**Fix.** Every call looks through a derived type for gfortran's array descriptor, and refuses it. Numbers do not pass for one: the rank and the type must
be valid, the offset must equal what the bounds and strides give, and the address must be mapped.

An allocatable scalar shows only to a `class(*)` dummy, which comes with the type's own assignment: two copies of a value differ only if it has a component that is allocated. `halyard_checkpoint_add` has such a form
for each rank. A broadcast, an allgather and a strip have one for a scalar. A checkpoint looks again at each step, save and restore, for components that were allocated later. Without the first two, the files
could get an address that a new job would restore.

**The forms overlap.** At first the `class(*)` form took the place of the `type(*)` one, since the standard allows only one of them in a generic. That refused a program's own procedure which passes on an argument of assumed rank or type.
But gfortran accepts two forms once one has more dummies that are compatible with some dummy than the other has, and then takes the last that fits. So a `root`, an `edge`, a `name` or a `checkpoint` is declared more widely in some forms,
and checked when the call is made. The build tries that out. With a compiler that fails it, each call has only its `type(*)` form, and allocatable scalars go unseen.

**What remains, and why.** In each row the two programs give the library the same bytes, whichever of [the three forms](fortran-misread-arguments.md) it has.

| Case | The right program that looks the same |
|---|---|
| A scalar pointer component | `integer(8) :: n` in place of `real(8), pointer :: p`, with the same value, or a component that has not been set and holds an old address. The type's procedures are equal too. |
| An allocatable scalar in an array that is sent, as a `type(*)` | The same integer |
| The same, as a `class(*)` | That form would see it. But it would take every array of a derived type, and `cells%left` and `cells%right` both reach it with the address of `cells`. Both could only be refused, and both work. A checkpoint refuses them anyway. |
| An allocatable scalar in a put or a get, or behind the program's own `type(*)` dummy | The same integer. A put's first dummy is compatible with all the others in either form, so gfortran finds the two ambiguous. Symmetric memory has a derived type only after `c_f_pointer`. |

**Tried.** Refusing any word that is an address: see the first row. A `class(*)` of any rank copies 400 bytes from a descriptor of 64, which crashed 2 of 21 small programs. A `class(*)` pointer accepts only a `class(*)`.
A body in Fortran for the array forms could pass on only a tidied descriptor, in which `cells%inner` looked contiguous, so those bodies are in C.

**Cost.** One pass over an array of a derived type at each call, save and restore. If the type has an allocatable component or a final procedure, a pass at each step too, of about 10 ms for a million small elements, and two copies of each element that has a word like an address. A wrong argument to one of these five calls
draws the compiler's "no specific subroutine". A checkpoint refuses `cells(2:2)%inner`, of a derived type, though `cells(2)%inner` works.

**Tests.** `fortran.arguments`, `fortran.kept_types` and `fortran.sent_types`. `known_bug.fortran.SavedPointer` and `.SentAllocatableInArray` show what is open.
