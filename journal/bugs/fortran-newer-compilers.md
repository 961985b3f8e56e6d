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

## What is left

- With gfortran 15 and later, an *array* of a type with an allocatable component is not refused: `known_bug.fortran.AllocatableInAnArray`, which exists only with those compilers.
- gfortran 16 reads the module file of gfortran 12, such as the archive's, without a word. Its arrays then reach the `class(*)` forms with no span. In `fortran.forms` good arrays were refused, and a pointer to a component can give the wrong bytes. The descriptor does not say which compiler made it. Build the module with your own compiler.
