# With newer compilers, the `_bytes` calls took allocatable components, and a refusal moved an array

**Found by** [building with gfortran 16 and flang 22](../other-toolchains.md). Both got the `type(*)` calls, since gfortran 15 and 16 leave the span of a `class(*)` array unset.

| How it showed | Fix |
|---|---|
| With flang, an allocatable component's address was sent or saved | flang's descriptor leads to a description of the type, which says whether it needs destruction. `flang.c` reads that, if the size there agrees. Its module `__fortran_type_info` keeps the layout private, so it is written out. |
| The same with gfortran 16 | A scalar has no span, so it goes to the `class(*)` form again. Arrays go to a `type(*)` form for each rank. |
| With gfortran 16, a checkpoint refused `cells%inner`, but `cells` had moved by the component's offset | [The caller does that](fortran-component-moves-the-array.md), and C sees only a first axis with gaps. That refusal now stops the program, even with `stat`. |

**Tried,** by reading what gfortran 16.2 makes of each dummy:

| Dummy | What it is given for a pointer to `cells%inner` |
|---|---|
| `class(*)`, of a fixed or an assumed rank or size, or `contiguous` | No span, so it looks contiguous |
| `class(*), pointer` | It does not compile, nor does any other argument that is not `class(*)` |
| `type(*)` without `bind(c)`, be it `asynchronous` or `volatile` | The right elements. But `cells%inner` itself is copied, which suits a transfer and no checkpoint. |

So an array's form can either move a right program's elements or refuse a wrong program's. The first was chosen.

**Tests.** `fortran.allocatables.*`, which `tests/fortran/other_compiler` runs too. Without the fixes, `scalars` and `part` fail with gfortran 16, and `scalars` and `arrays` with flang. gfortran 15 was not run.
`fortran.fields` overran an array because gfortran 16 indexes a `class(cell) :: cells(:)` dummy from the actual array's lower bound, with no Halyard in the program. Its dummies are now `type(cell)`.

**Cost.** With gfortran 15 and later, as with 12, an assumed rank does not compile. With 16 a scalar `c_ptr`, which was refused, does not link.

## An older module file

gfortran 16 reads the module file of gfortran 12, such as the archive's, without a word. Its arrays of a derived type then reach the `class(*)` forms with no span. An allgather of a pointer to `cells%inner` gave 1 2 3 1 for 1 2 1 2, with status 0.

**Fix.** No descriptor says which compiler made it, but the caller's file names its compilers in `.comment`. The `class(*)` forms refuse such an array if that has GCC 15 or later. It is read once for each thread and file.
`fortran.newer_compiler` plants that mark, and failed without the fix. The allgather was run by hand with gfortran 16.2, and is refused.

**Cost.** A right program is refused too, if GCC 15 compiled its C and an older gfortran its Fortran, and it gives such an array.
So is one whose file has been stripped of `.comment`, or cannot be read. That passed unchecked at first, as a model that read this page pointed out, and `fortran.unknown_compiler` shows it. Passing each element alone gets through either refusal.
Code that was compiled with `-fno-ident` is still unseen, if the start files name an older GCC.

**Weighed.** Trusting a file that also names the module's compiler: the C library's start files name the system's GCC, which is the likeliest to have built the module. Trusting a span that equals the element's size: an earlier call may have left just that on the stack.

## What has no fix

With gfortran 15 and later, an *array* of a type with an allocatable component is not refused: `known_bug.fortran.AllocatableInAnArray`, which exists only with those compilers.
For a `type(*)` dummy, gfortran 16.2 makes the very same assembly whether the component is `real(8), allocatable` or `integer(8)`. These were weighed too:

| Way | Why not |
|---|---|
| `class(*)` that is `optional`, `contiguous` or of explicit shape, and the descriptor's element size | None has the span, in the compiler's dump. A right program's pointer to a part would go wrong instead. |
| A `volatile` form of assumed size, which no pointer array or section may match, beside the `type(*)` one | It needs overlapping generics, and a pointer that is itself a component would still match |
| An elemental form, which is given each element's right address and type | It is never called for an empty array, so a collective call would hang, and it cannot have `stat` |
| A search of the bytes for descriptors | It [refused right programs](fortran-old-descriptor.md) |
| One element as a further argument, which a `class(*)` scalar could check | Every released call would have to change, and an empty array has none. The count does as much already: gfortran 16.2 [refuses `c_sizeof`](fortran-unseen-addresses.md#both-refusals-built) of such an array, and the manual asks for that. |
