! Halyard for Fortran. The calls are those of halyard.h, on the default context; docs/fortran.md has the differences.
!
! Each takes an optional `stat`, as ALLOCATE does. Without it, a failure stops the program with its message.
!
! A call that keeps an address is only an interface here, to a function in this folder's C files, which then gets the caller's
! own descriptor. halyard_descriptions.F90 says how data of any type reaches C in the other calls.
module halyard
  use halyard_checkpoints
  use halyard_fields
  use halyard_grids
  use halyard_groups
  use halyard_halos
  use halyard_job
  use halyard_memory
  use halyard_statuses
  use halyard_transfers
  implicit none
  private :: report, refuse, is_made, handle_of, grid_handle
end module
