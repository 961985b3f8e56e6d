! Halyard for Fortran. The calls are those of halyard.h, on the default context; docs/fortran.md has the differences.
!
! Each takes an optional `stat`, as ALLOCATE does. Without it, a failure stops the program with its message.
!
! - A group variable must be set, by halyard_group_create or to HALYARD_WORLD, before it is used.
! - halyard_alloc gives a one-dimensional pointer. Point any shape at it, as in u(0:n+1, 0:n+1) => flat.
! - halyard_wait and halyard_atomic work on signed 8-byte integers.
! - block_cells lists the lengths along each axis in turn, and costs values of halyard_cost(first, last, cost).
! - To exchange no fields, give a variable of size 0. Unpacking from HALYARD_NO_MEMBER leaves the array as it is.
! - The derived types have the C structures' members. A block also has `last`, and neighbour(side, axis).
! - The variable that halyard_checkpoint_add_pointer is given must last as long as the object.
! - A _bytes call takes up to seven dimensions, and no assumed rank or part of each element. Pass a polymorphic array
!   from inside SELECT TYPE, and give a checkpoint a string of deferred length as bytes.
!
! The calls that take a program's data are in typed.inc and plain.inc. gfortran 12 mangles an argument such as
! cells%p on its way to a bind(c) procedure, so a call gets a body in Fortran, which passes its own dummy on.
module halyard
  use halyard_checkpoints
  use halyard_state_functions
  use halyard_exchanges
  use halyard_files
  use halyard_grids
  use halyard_groups
  use halyard_halos
  use halyard_job
  use halyard_plain
  use halyard_statuses
  use halyard_transfers
  use halyard_typed
  implicit none
  private :: report, refuse, is_made, handle_of, grid_handle
end module
