# Fortran kept an address that is not the variable's

**Found by** a model tester of 3db911ab, whose part was fortran (`vector-subscript-is-never-saved`), and in the manual's own limits.

**How it showed.** A call gave `HALYARD_OK`, and saved or sent a component's address, or a temporary that the compiler then freed.

## Fixed: an allocatable component

**Cause.** A `type(*)` dummy says nothing of its type but the size.

**Fix.** With gfortran the `_bytes` calls take a `class(*)`. The compiler gives its type a finalizer exactly if it has an allocatable component, at any depth, or a final procedure. Such a type is refused. The data is not looked at, so no plain type is refused.

**Tried.** One form of assumed rank, on 41 kinds of argument: it drops the distance between elements, so a pointer to `cells%inner` looked contiguous. A body in Fortran drops it too when it passes the dummy on. So there is a form for each rank, with its body in C.

**Tests.** `fortran.sent_types` and `fortran.forms`.

**Cost.** `cells%inner` is refused, though it was sent rightly. An assumed rank or type, or over seven dimensions, does not compile. A polymorphic scalar and a scalar `c_ptr`, which were refused, now arrive whole.

## Fixed: a vector subscript

**Cause.** It is no target, but gfortran gives a pointer dummy a copy of it. That copy's descriptor equals that of a whole `u(0:n)`.

**Fix.** The dummy is `pointer, intent(in), asynchronous`, for which the compiler refuses the subscript, and still takes any plain section. A program gains this when it is compiled again.

**Test.** `fortran.Compiling`.

These dummies were tried or weighed first:

| Dummy | Result |
|---|---|
| `class(*), target, intent(inout)` | It refuses the subscript. But it takes an array with no `target`, which is the commoner mistake, and as silent. |
| `pointer, intent(in), volatile` | The two attributes conflict. With the module file edited to have both, the subscript is refused, but so is a plain section. |
| `pointer, intent(in), contiguous` | By the standard it refuses strided fields, and pointers such as the manual's |

## Fixed: a copy on the heap

**Fix.** The library [leads some imports through itself](../files-that-no-save-sees.md), and for GNU Fortran's code `free` is now among them. A field or a checkpoint whose array has been freed is refused at its next use.
That takes in an array that was deallocated, and not bound again. Each `free` costs one more call and a look at a table.

**Test.** `fortran.freed`. [Its gaps](fortran-freed-arrays.md) were closed later.

## What has no fix

| Mistake | Expected failure | The right program that gives the module the same |
|---|---|---|
| The program's procedure is given `cells%p`, and passes on a copy that is on the stack | `known_bug.fortran.PassedOnPart` | That procedure, given a whole local array of its caller's. The copy is made in its caller. |
| A pointer component | `known_bug.fortran.PointerComponent` | An `integer(8)` with the same value. The types' descriptions differ only in a hash of the name. |

Both pairs were compiled with gfortran 12.2 at `-O2`. For the component, the two files of assembly are identical. For the copy, both callers put the array at the same place in their frame. Their descriptors differ only in the lower bound, which the procedure's own dummy replaces.

A second attempt was to refuse an address that lies in a temporary. But the copy of a passed-on `cells%p` lay among its caller's own local arrays if its size was a constant, and otherwise in a block from `malloc`,
beside the program's allocatables. Its descriptor was that of a whole array. It is also a right argument for as long as that procedure runs. Nothing shows that one on the stack has gone.

Two more refusals were weighed, and not built. An address below the stack pointer is surely dead, but neither kind of copy lies there. A word that points into mapped memory may be a pointer component, but so may a right program's seed or checksum.
A type with pointers can now be saved by `halyard_checkpoint_add_functions`.

## Both refusals, built

They were tried later, with gfortran 12.2. Each catches its mistake, and each was dropped because it refuses programs that follow the manual.

| Refusal | Right programs that it refused |
|---|---|
| [Any array on the stack](../trials/refuse-the-stack.patch), with `save` as the way through | Five of this project's own: `fortran.types`, `.grid`, `.arguments`, `.kept_types` and `.fields`. Even a main program's `real(8), target :: u(100)` lies there. Sparing the direct caller's frame would miss the mistake wherever the procedure is inlined. |
| An aligned word above 2^46 that points into mapped memory | An allocatable array of a `bind(c)` type with a part not yet set, in 100 runs of 100, since the allocator's own pointers lie there. A local one too, in 50 of 50 at one of two levels of optimization. |

Nor can the module take only `bind(c)` types: such a type, a plain one and one with a pointer give the same assembly. But the compiler can. It refuses `c_sizeof` of any other type, in versions 12.2 and 16.2.
So a program that counts as the manual says cannot make this mistake, or [that with an allocatable component](fortran-newer-compilers.md#what-has-no-fix). One that counts with `sizeof` vouches for its type. `fortran.Compiling` holds that.
