! The calls that move or save a variable of any type as its bytes. The module cannot see a derived type's components, so it
! is the caller who says, by choosing one of these, that none of them is a pointer or allocatable. They serve other compilers, and
! programs that were built with 0.2.0. gfortran gets those of plain.inc.
!
! `bytes` must be the size of the data. A polymorphic variable reaches these calls cut to its declared type, and the
! difference from the caller's count is what shows that.
module halyard_bytes
  use halyard_arrays_c
  implicit none
  private

  public :: halyard_broadcast_bytes, halyard_allgather_bytes, halyard_put_bytes, halyard_put_signal_bytes
  public :: halyard_get_bytes, halyard_halo_pack_bytes, halyard_halo_unpack_bytes, halyard_checkpoint_add_bytes

  ! It keeps the address. A body in Fortran could be given that of a copy.
  interface
    subroutine halyard_checkpoint_add_bytes(checkpoint, name, array, bytes, stat) &
        bind(c, name='halyard_fortran_checkpoint_add_bytes')
      import
      type(halyard_checkpoint), intent(in) :: checkpoint
      character(*, c_char), intent(in) :: name
      type(*), intent(inout), target :: array(..)
      integer(c_size_t), intent(in) :: bytes
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

contains

  subroutine halyard_broadcast_bytes(group, data, bytes, root, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(inout), target :: data(..)
    integer(c_size_t), intent(in) :: bytes
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    call c_broadcast(group, data, root, stat, bytes)
  end subroutine

  ! `bytes` is the size of `mine`.
  subroutine halyard_allgather_bytes(group, mine, all, bytes, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(in), target :: mine(..)
    type(*), intent(inout), target :: all(..)
    integer(c_size_t), intent(in) :: bytes
    integer, intent(out), optional :: stat
    call c_allgather(group, mine, all, stat, bytes)
  end subroutine

  subroutine halyard_put_bytes(target, source, bytes, rank, stat)
    type(*), intent(inout), target :: target(..)
    type(*), intent(in), target :: source(..)
    integer(c_size_t), intent(in) :: bytes
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call c_put(target, source, c_null_ptr, 0_c_int64_t, 0, rank, stat, bytes)
  end subroutine

  subroutine halyard_put_signal_bytes(target, source, bytes, signal, value, op, rank, stat)
    type(*), intent(inout), target :: target(..)
    type(*), intent(in), target :: source(..)
    integer(c_size_t), intent(in) :: bytes
    integer(c_int64_t), intent(inout), target :: signal
    integer(c_int64_t), intent(in) :: value
    integer, intent(in) :: op, rank
    integer, intent(out), optional :: stat
    call c_put(target, source, c_loc(signal), value, op, rank, stat, bytes)
  end subroutine

  subroutine halyard_get_bytes(destination, target, bytes, rank, stat)
    type(*), intent(inout), target :: destination(..)
    type(*), intent(in), target :: target(..)
    integer(c_size_t), intent(in) :: bytes
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call c_get(destination, target, rank, stat, bytes)
  end subroutine

  subroutine halyard_halo_pack_bytes(halo, edge, data, bytes, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(in) :: edge
    type(*), intent(in), target :: data(..)
    integer(c_size_t), intent(in) :: bytes
    integer, intent(out), optional :: stat
    call c_pack(halo, edge, data, stat, bytes)
  end subroutine

  subroutine halyard_halo_unpack_bytes(halo, edge, data, bytes, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(in) :: edge
    type(*), intent(inout), target :: data(..)
    integer(c_size_t), intent(in) :: bytes
    integer, intent(out), optional :: stat
    call c_unpack(halo, edge, data, stat, bytes)
  end subroutine
end module
