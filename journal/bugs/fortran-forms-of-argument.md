# Fortran's newer calls mangled a component

**Found by** a model tester of 3db911ab, whose part was fortran.

| Script | How it showed, and why | Fix |
|---|---|---|
| `gather-into-a-component-moves-the-array`, `gather-takes-the-wrong-component` | A call with `cells%p` shifted the program's array for good, or moved other cells. Seven calls were `bind(c)` interfaces, for which [gfortran 12 mangles that argument](fortran-component-moves-the-array.md). | No public call that takes an array is `bind(c)`. Each has a body in Fortran, or reads gfortran's own descriptor. |
| `put-refuses-a-section-with-one-gap` | Whole dimensions after a gap each counted as a gap | They are merged |
| `allreduce-mixes-complex-and-real` | A sum compared only the parts' type | It compares the Fortran type, and gives `HALYARD_BAD_ARRAY`. So does a difference in size, in any collective call. |

**Tests.** `fortran.forms` gives 18 forms of argument to each call, from the tables in `tests/fortran/forms_program.py`. A new call needs one row there. Also `fortran.arguments` and `fortran.summed_types`.

**Cost.** A scatter or gather of a component goes through the compiler's copy, and one of `z%im` needs `associate`, as the other calls do. `halyard_checkpoint_changed` refuses a component.
A program gains these fixes when it is compiled again.

**Open.** An absent allocatable dummy that is passed on to one of assumed rank crashes in the caller's own code, before the module is reached: `known_bug.fortran.AbsentAllocatable`.
Five dummies of assumed rank were tried with gfortran 12.2, without Halyard: `type(*)`, alone or with `target` or `contiguous`, `class(*)`, and `integer`. All crashed, for a pointer too.
One of rank 1 did not. But it refuses the scalar that a grid of one axis may give, and `whole` has any rank.
A generic of two forms was then tried: an optional one of rank 1, and a scalar that must be present. That takes every `lower_bounds` with no crash. It cannot serve `whole`, which is the one that ranks really leave out:
only one form of a generic may have it optional, or they are ambiguous. gfortran 16.2 does not crash, so the forms were not added.

A lead said that a put of a function's result that points to `cells%p` moves wrong values. It moved the right ones when tried again, though gfortran gave wrong ones to the program's own procedure.
