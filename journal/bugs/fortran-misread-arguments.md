# Fortran arguments that meant something else

**Found by** the review of `1ca4a8b`, which wrote the script.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `fortran-signed-wait` | A wait for `>= 0` returned on -1 | `halyard_wait` in C is unsigned | It waits on a signed condition |
| `fortran-block-positional-stat` | Every rank got member 0's block | `ierr` was taken for `member` | `halyard_grid_block` with just one integer by position does not compile |
| `fortran-polymorphic-array` | Only the base type's bytes were sent | The descriptor has the declared type's size | A checkpoint saves the whole of it, and a scalar is sent whole. An array is sent if its elements have the declared size, and otherwise refused |

**Integers by position.** `halyard_grid_block(grid, block, i)` is the same line whether `i` is a member or a status, so it cannot be right for both. With a `stat` after it, it works. At first
three more calls took their optional integers only by name. That refused right programs for nothing: a status that is taken for `fill`, `min_block_cells` or `interval_steps` changes no result.

**Why a polymorphic array of a longer type cannot be sent.** Each way to declare the dummy was tried with gfortran 12.

| Dummy | `class(base)` array | `class(base)` scalar | `cells%v` | `v(2:)`, where `v => cells%v` | `z%im` |
|---|---|---|---|---|---|
| `type(*)` | Its span shows a longer type | **Cut to its base type, unseen** | A temporary | A temporary | Does not compile |
| `class(*)` | Right | Right | The address of `cells`, so it must be refused | The same | The same |
| `type(*)`, `bind(c)` | Does not compile | Does not compile | Right | [**Wrong, unseen**](fortran-section-of-a-pointer.md) | Right |

Arrays are sent through the first form, and scalars through [the second](fortran-allocatable-component.md). A pointer to `cells%inner` that was set in another procedure has the same descriptor as an array of a longer type.
Sending the span would overwrite the rest of each cell, and sending the declared size would cut the type short. At first every polymorphic argument was refused, which stopped programs that had been right.

**Cost.** Such an array must be passed from inside `select type`, and such a pointer as `cells%inner`. A put, a get and the program's own `type(*)` dummy take the declared part of a polymorphic scalar, as an assignment to that type does.

**Tests.** `fortran.arguments`, `fortran.kept_types`, `fortran.sent_types` and `fortran.Compiling`.
