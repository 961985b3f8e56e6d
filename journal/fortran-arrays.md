# Fortran arrays as they are

A Fortran programmer's face of a grid is `u(1, :, :)`. The module should take that, of any type, with no size beside it.

| Way | Why not |
|---|---|
| `c_loc` and a byte count | It is the C API again, and wrong without a word on a section |
| `type(*), dimension(*)` | The compiler passes a temporary copy of a section. For a put's *target*, that is an address outside the heap. No size, either. |
| A generic for each type and rank | Four types by seven ranks for each array argument, and still no derived types |
| `type(*), dimension(..)` into C | Chosen |

Fortran 2018 hands C a descriptor with the element size and every stride. The C files beside the module read it. They pack a section straight into the halo's
outbox, turn a remote section into one strided put, and check sizes, which the C API cannot. The cost is that they must be built
against the Fortran compiler's own header.

Only `halyard_alloc` and `halyard_checkpoint_add_pointer` are generics, since a pointer cannot be of assumed type. The non-blocking calls are left out: a packed copy of a section
would have to outlive the call. The halo object gives the overlap that they would be wanted for.

## Types

At first only the sizes in bytes were compared, so two `real(8)` went into four `real(4)` with no error. The descriptor has the type too, and a put
or a get sees both arrays. An unpack, a broadcast and an allgather see only one side.

| For an unpack | Why not |
|---|---|
| Require one type for an edge's pack and unpack | It misses two ranks that differ, and refuses integers one way with reals the other |
| Require each edge to declare its type | Existing programs would stop working |
| End each strip with 8 bytes that name the type | Chosen, for edges with no declared type. Both ends must then be in Fortran. |

A broadcast and an allgather make one small reduction first, which costs a round and fails at every member.

## Starting from a communicator

Open MPI and MPICH differ in their handles and constants, so a module built against one fails with the other. Shipping a source file for users to
compile would work, and is one more step in every build. But both export `mpi_allgather_` with integer arguments, and `MPI_Type_create_f90_integer`
gives a one-byte datatype with no constant. So `mpi.c` looks the routines up in the running program, and one build is tested with both. It cannot
work with an MPI that is linked statically.

## Intrinsic types only

`type(*)` hides a derived type's components, so one with a pointer was sent as an address. Fixing that case by case led to a search of the program's bytes for gfortran's descriptors, overlapping generics that the standard
forbids, and procedure bodies in C under gfortran's mangled names. It still [missed scalar pointers](bugs/fortran-allocatable-component.md), and [refused plain data](bugs/fortran-old-descriptor.md).

Now each call is a generic over the intrinsic types, with an assumed rank. The first table rejected that as "four types by seven ranks", which was a wrong guess: the rank need not multiply. One include file makes a module for each type.

| Question | Tried, with gfortran 12 | Chosen |
|---|---|---|
| How to keep an address | A `pointer, intent(in)` dummy was run on 39 kinds of argument. The address was wrong in 12, and in each of those the descriptor's span was more than the element's size. | That dummy, with a check of the span. An array with no `target` no longer compiles. |
| A whole pointer to `cells%p` | Its address is right, but its descriptor is that of a section of it, whose address is wrong. | Calls of its own, `_add_part` and `_bind_part`, whose dummy takes only a whole pointer |
| Derived types | `c_loc` and a count is wrong in silence on a section. `type(*)` with no count cuts a polymorphic scalar short in silence. | `type(*)` and a count, which must agree |
| `[integer ::]` | `present` is false for it, with an assumed rank too. C sees a descriptor with no address, as it does for an unallocated array, and no descriptor for an absent one. | The list goes straight to C, which refuses one with no address. A second name would have broken every program that lists fields. |
