# A section of a pointer to a component sent the wrong elements

**Found by** a review of the code.

**Removed** for fields, which [refuse such a section](../fortran-arrays.md#intrinsic-types-only) (`fortran.fields`). What the compiler does to every procedure is [a stated limit](../../docs/fortran.md#arguments-to-avoid). The rest of this page tells how it stood before.

After `v => cells%v`, or inside `associate (v => cells%v)`, a broadcast of `v(2:3)` sent `cells(2:3)%p`, with no error. So did every other call. It came with
[the cure for temporaries](fortran-component-sections.md), and was found by trying 107 kinds of argument against the module from before that.

**Cause.** gfortran 12 finds a section's first element with the size of `v`'s type, and not that of a cell. It avoids that by copying the section, but never for a `bind(c)` procedure, not even for a `contiguous` dummy.

**Fix.** The calls that keep no address are Fortran procedures again, so they are given that copy.

**What remains, and why.** C gets an address and a stride that would be right for another component, so it cannot tell.

| Case | |
|---|---|
| Such a section as a grid's field | A field's address is kept, and the other form of dummy gets a temporary, which cannot be told from an array either. A pointer dummy gets the wrong address too. A whole `v` is right. |
| A section of such a pointer that was set in another procedure, and a section of an array of strings of deferred length | Every procedure gets the wrong address, the program's own too. |

**Cost.** As before that cure, a call that sends or receives copies a section such as `cells%p`, refuses one as the remote side of a put or a get, and does not compile with the array `z%re` or `z%im`: gfortran 12 stops with an internal error. A form for each rank would take
those, but a put cannot have [forms that overlap](fortran-allocatable-component.md). All of them work as fields, through a pointer. A put also refuses a string that is a constant or an expression again, since gfortran misdescribes it.

**Tests.** `fortran.sent_types`, and `fortran.random.1` and `.2`, which now rename half of their arguments. `fortran.random.3` gives every call a renamed `z%re` or `z%im`, which does compile. The expected failures for the compiler's own faults have been [removed](../removed-tests.md).

## Looked at again

These are the descriptors that gfortran 12.2 passes at `-O2`, where `v => cells%v` was set in another procedure, and a cell is two reals:

| Argument | Address, from `cells` | Element, span, stride and bounds |
|---|--:|---|
| `v(2:3)`, which should be at 24 | 16 | 8, 16, 1, 1 to 2 |
| A right pointer to `cells(2:3)%p` | 16 | 8, 16, 1, 1 to 2 |

They are equal in every byte, so a refusal of the first is one of the second, which is the manual's own cure. A section `s(2:3)` of strings of deferred length arrives as a right `s(1:2)`, and a polymorphic array's component as a plain copy.
`known_bug.fortran.SectionOfAPointer` shows the first again.
