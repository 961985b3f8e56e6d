! The C functions of this folder that take a program's data, as Fortran sees them. Programs use the module `halyard` instead.
! `bytes` is present only in the calls of halyard_bytes.f90.
module halyard_arrays_c
  use, intrinsic :: iso_c_binding
  use halyard_checkpoints, only: halyard_checkpoint
  use halyard_grids, only: halyard_grid
  use halyard_groups, only: halyard_group
  use halyard_halos, only: halyard_halo
  implicit none

  interface
    subroutine c_broadcast(group, data, root, stat, bytes) bind(c, name='halyard_fortran_broadcast')
      import
      type(halyard_group), intent(in) :: group
      type(*), intent(inout), target :: data(..)
      integer(c_int), value :: root
      integer(c_int), intent(out), optional :: stat
      integer(c_size_t), intent(in), optional :: bytes
    end subroutine

    subroutine c_allgather(group, mine, all, stat, bytes) bind(c, name='halyard_fortran_allgather')
      import
      type(halyard_group), intent(in) :: group
      type(*), intent(in), target :: mine(..)
      type(*), intent(inout), target :: all(..)
      integer(c_int), intent(out), optional :: stat
      integer(c_size_t), intent(in), optional :: bytes
    end subroutine

    subroutine c_allreduce(group, data, reduction, stat) bind(c, name='halyard_fortran_allreduce')
      import
      type(halyard_group), intent(in) :: group
      type(*), intent(inout), target :: data(..)
      integer(c_int), value :: reduction
      integer(c_int), intent(out), optional :: stat
    end subroutine

    subroutine c_put(target, source, signal, value, op, rank, stat, bytes) bind(c, name='halyard_fortran_put')
      import
      type(*), intent(inout), target :: target(..)
      type(*), intent(in), target :: source(..)
      type(c_ptr), value :: signal
      integer(c_int64_t), value :: value
      integer(c_int), value :: op, rank
      integer(c_int), intent(out), optional :: stat
      integer(c_size_t), intent(in), optional :: bytes
    end subroutine

    subroutine c_get(destination, target, rank, stat, bytes) bind(c, name='halyard_fortran_get')
      import
      type(*), intent(inout), target :: destination(..)
      type(*), intent(in), target :: target(..)
      integer(c_int), value :: rank
      integer(c_int), intent(out), optional :: stat
      integer(c_size_t), intent(in), optional :: bytes
    end subroutine

    subroutine c_pack(halo, edge, data, stat, bytes) bind(c, name='halyard_fortran_halo_pack')
      import
      type(halyard_halo), intent(in) :: halo
      integer(c_int), value :: edge
      type(*), intent(in), target :: data(..)
      integer(c_int), intent(out), optional :: stat
      integer(c_size_t), intent(in), optional :: bytes
    end subroutine

    subroutine c_unpack(halo, edge, data, stat, bytes) bind(c, name='halyard_fortran_halo_unpack')
      import
      type(halyard_halo), intent(in) :: halo
      integer(c_int), value :: edge
      type(*), intent(inout), target :: data(..)
      integer(c_int), intent(out), optional :: stat
      integer(c_size_t), intent(in), optional :: bytes
    end subroutine

    ! In the next three, `own` is the compiler's own descriptor of the array if that must be checked, and otherwise null.
    subroutine c_add_field(grid, array, own, ghost, name, fill, lower_bounds, field, stat) &
        bind(c, name='halyard_fortran_grid_add_field')
      import
      type(halyard_grid), intent(in) :: grid
      type(*), intent(in), target :: array(..)
      type(c_ptr), value :: own
      type(*), intent(in) :: ghost(..)
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), intent(in), optional :: fill
      type(*), intent(in), optional :: lower_bounds(..)
      integer(c_int), intent(out), optional :: field, stat
    end subroutine

    subroutine c_bind(grid, field, array, own, stat) bind(c, name='halyard_fortran_grid_bind')
      import
      type(halyard_grid), intent(in) :: grid
      integer(c_int), value :: field
      type(*), intent(in), target :: array(..)
      type(c_ptr), value :: own
      integer(c_int), intent(out), optional :: stat
    end subroutine

    subroutine c_add_level(grid, field, array, own, stat) bind(c, name='halyard_fortran_grid_add_level')
      import
      type(halyard_grid), intent(in) :: grid
      integer(c_int), value :: field
      type(*), intent(in), target :: array(..)
      type(c_ptr), value :: own
      integer(c_int), intent(out), optional :: stat
    end subroutine

    ! `followed` is the descriptor of a variable to follow, or null.
    subroutine c_checkpoint_add(checkpoint, name, array, own, followed, stat) bind(c, name='halyard_fortran_checkpoint_add')
      import
      type(halyard_checkpoint), intent(in) :: checkpoint
      character(*, c_char), intent(in) :: name
      type(*), intent(in), target :: array(..)
      type(c_ptr), value :: own, followed
      integer(c_int), intent(out), optional :: stat
    end subroutine

    ! It gives a null address if it fails.
    type(c_ptr) function c_alloc(count, element_bits, stat) bind(c, name='halyard_fortran_alloc')
      import
      integer(c_int64_t), value :: count
      integer(c_int), value :: element_bits
      integer(c_int), intent(out), optional :: stat
    end function

    ! It gives a C function that returns its argument. Called as if it were a Fortran one, that yields the address of a
    ! variable's own descriptor, of which a bind(c) procedure is given only a translation.
    type(c_funptr) function c_identity() bind(c, name='halyard_fortran_identity')
      import
    end function
  end interface

contains

  ! Without its trailing blanks, and empty if it is absent.
  function c_string(text)
    character(*), intent(in), optional :: text
    character(kind=c_char), allocatable :: c_string(:)
    c_string = [c_null_char]
    if (present(text)) c_string = transfer(trim(text)//c_null_char, [c_null_char])
  end function
end module
