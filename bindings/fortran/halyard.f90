! Halyard for Fortran. The calls are those of halyard.h, on the default context; docs/fortran.md has the differences.
!
! Each takes an optional `stat`, as ALLOCATE does. Without it, a failure stops the program with its message.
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
