# A component of an allocatable array, given as a field, moved the program's array or named another component

**Found by** a tester of the clients.

**How it showed.** `halyard_grid_add_field(grid, cells%p, 1)` with an allocatable `cells` left 160 ghost cells of `p` stale and overwrote 96 of `rho`, with status 0 and no fault. It came with [the cure for temporaries](fortran-component-sections.md),
whose tests gave only sections such as `cells(1:n)%p`.

**Cause.** For a `bind(c)` dummy, gfortran 12 adds the component's offset to the *caller's own* descriptor of `cells`, for good. If `cells` is a dummy, or the part is `%im`, it leaves the offset out. C sees just what it sees for a right argument.

**Fix.** Arrays of rank 1 to 4 now go to a `class(*)` form, whose descriptor shows that the elements are larger than the argument's type. That is refused with `HALYARD_BAD_ARRAY`, and the message says to give a pointer.
A whole pointer has forms of its own, and is right whatever it points at.

`halyard_checkpoint_add` refused `cells%p`, but its `bind(c)` forms for numbers had moved the array by then. They are gone, and its `class(*)` forms take numbers too.

**Tried.** Seven forms of dummy were run on over 100 kinds of argument, in search of one that would serve them all. Every `bind(c)` one behaves as above, be it a pointer, of one rank or of one type. A pointer or a `class(*)`
that is not `bind(c)` gets the address of the whole element, and any other gets a temporary.

**Test.** `fortran.fields`. The fields of `fortran.random.1` to `.3` that are parts now go through a pointer.

**Cost.** A tester of this fix found that `lower_bounds=axes%lowest`, which worked, is refused for the same reason. The message says to put it in brackets. An absent allocatable or pointer that is passed on as `lower_bounds`, which did not compile before, crashes.
Every direct part is refused, also those that were right: `cells(:, :)%p`, and `cells%p` of a fixed size. So is a name that is associated with a part of a whole allocatable. At `1ca4a8b` a direct part was never right.
A type with one component still works. With a scalar `lower_bounds`, a pointer to a part of a whole allocatable must be set as `v => cells(:)%p`. A checkpoint refuses `cells(2:2)%p`, though `cells(2)%p` works. A wrong argument draws the compiler's "no specific subroutine".

A compiler that has no overlapping forms still gets only the `bind(c)` one.
