# Fortran arrays as they are

A Fortran programmer's face of a grid is `u(1, :, :)`. The module should take that, of any type, with no size beside it.

| Way | Why not |
|---|---|
| `c_loc` and a byte count | It is the C API again, and wrong without a word on a section |
| `type(*), dimension(*)` | The compiler passes a temporary copy of a section. For a put's *target*, that is an address outside the heap. No size, either. |
| A generic for each type and rank | Four types by seven ranks for each array argument, and still no derived types |
| `type(*), dimension(..)` into C | Chosen |

Fortran 2018 hands C a descriptor with the element size and every stride. `arrays.c` reads it, packs a section straight into the halo's
outbox, turns a remote section into one strided put, and checks sizes, which the C API cannot. The cost is one C file that must be built
against the Fortran compiler's own header.

Only `halyard_alloc` is a generic, since a pointer cannot be of assumed type. The non-blocking calls are left out: a packed copy of a section
would have to outlive the call. The halo object gives the overlap that they would be wanted for.
