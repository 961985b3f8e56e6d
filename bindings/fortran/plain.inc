! The calls of halyard_bytes.f90 for data that is declared as VARIABLE and SHAPE. halyard_plain.F90 makes a module for each rank.
!
! A class(*) dummy comes with a description of its type, which a type(*) one lacks. gfortran says how far apart its elements are
! only if its rank is fixed, and forgets that when it is passed on. So the bodies are in plain.c.
  use halyard_arrays_c
  implicit none
  private

  public :: halyard_broadcast_bytes, halyard_allgather_bytes, halyard_put_bytes, halyard_put_signal_bytes
  public :: halyard_get_bytes, halyard_halo_pack_bytes, halyard_halo_unpack_bytes, halyard_checkpoint_add_bytes

  interface halyard_broadcast_bytes
    subroutine OF_RANK(halyard_plain_broadcast)(group, data, bytes, root, stat)
      import
      type(halyard_group), intent(in) :: group
      VARIABLE, intent(inout), target :: data SHAPE
      integer(c_size_t), intent(in) :: bytes
      integer, intent(in) :: root
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_allgather_bytes
    subroutine OF_RANK(halyard_plain_allgather)(group, mine, all, bytes, stat)
      import
      type(halyard_group), intent(in) :: group
      VARIABLE, intent(in), target :: mine SHAPE
      type(*), intent(inout), target :: all(..)
      integer(c_size_t), intent(in) :: bytes
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_put_bytes
    subroutine OF_RANK(halyard_plain_put)(target, source, bytes, rank, stat)
      import
      type(*), intent(inout), target :: target(..)
      VARIABLE, intent(in), target :: source SHAPE
      integer(c_size_t), intent(in) :: bytes
      integer, intent(in) :: rank
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_put_signal_bytes
    subroutine OF_RANK(halyard_plain_put_signal)(target, source, bytes, signal, value, op, rank, stat)
      import
      type(*), intent(inout), target :: target(..)
      VARIABLE, intent(in), target :: source SHAPE
      integer(c_size_t), intent(in) :: bytes
      integer(c_int64_t), intent(inout), target :: signal
      integer(c_int64_t), intent(in) :: value
      integer, intent(in) :: op, rank
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_get_bytes
    subroutine OF_RANK(halyard_plain_get)(destination, target, bytes, rank, stat)
      import
      VARIABLE, intent(inout), target :: destination SHAPE
      type(*), intent(in), target :: target(..)
      integer(c_size_t), intent(in) :: bytes
      integer, intent(in) :: rank
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_halo_pack_bytes
    subroutine OF_RANK(halyard_plain_halo_pack)(halo, edge, data, bytes, stat)
      import
      type(halyard_halo), intent(in) :: halo
      integer, intent(in) :: edge
      VARIABLE, intent(in), target :: data SHAPE
      integer(c_size_t), intent(in) :: bytes
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_halo_unpack_bytes
    subroutine OF_RANK(halyard_plain_halo_unpack)(halo, edge, data, bytes, stat)
      import
      type(halyard_halo), intent(in) :: halo
      integer, intent(in) :: edge
      VARIABLE, intent(inout), target :: data SHAPE
      integer(c_size_t), intent(in) :: bytes
      integer, intent(out), optional :: stat
    end subroutine
  end interface

  interface halyard_checkpoint_add_bytes
    subroutine OF_RANK(halyard_plain_checkpoint_add)(checkpoint, name, array, bytes, stat) WITH_NO_COPY
      import
      type(halyard_checkpoint), intent(in) :: checkpoint
      character(*, c_char), intent(in) :: name
      VARIABLE, intent(inout), target :: array SHAPE
      integer(c_size_t), intent(in) :: bytes
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

#undef OF_RANK
#undef SHAPE
