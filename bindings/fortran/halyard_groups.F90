! Groups of ranks, their collective calls, and recovery.
module halyard_groups
  use halyard_c
  use halyard_descriptions
  use halyard_statuses
  implicit none
  private

  public :: halyard_group_create, halyard_group_destroy, halyard_group_size, halyard_group_member, halyard_barrier
  public :: halyard_broadcast, halyard_allgather, halyard_allreduce, halyard_recover, is_made, handle_of

  integer, parameter, public :: HALYARD_SUM = 0, HALYARD_MIN = 1, HALYARD_MAX = 2

  ! In C the world is the null handle, so the handle alone cannot tell it from a variable that was never set.
  type, bind(c), public :: halyard_group
    type(c_ptr), private :: handle = c_null_ptr
    logical(c_bool), private :: made = .false.
  end type
  type(halyard_group), parameter, public :: HALYARD_WORLD = halyard_group(c_null_ptr, .true.)

  ! halyard_descriptions.F90 says why a scalar has forms of its own.
#ifdef GENERICS_OVERLAP
  interface halyard_broadcast
    module procedure halyard_broadcast, broadcast_scalar
  end interface

  interface halyard_allgather
    module procedure halyard_allgather, allgather_scalar
  end interface
#endif

  interface
    subroutine c_broadcast(group, data, root, stat) bind(c, name='halyard_fortran_broadcast')
      import
      type(halyard_group), intent(in) :: group
      type(description), intent(in) :: data
      integer(c_int), value :: root
      integer(c_int), intent(out), optional :: stat
    end subroutine

    subroutine c_allgather(group, mine, all, stat) bind(c, name='halyard_fortran_allgather')
      import
      type(halyard_group), intent(in) :: group
      type(description), intent(in) :: mine, all
      integer(c_int), intent(out), optional :: stat
    end subroutine

    subroutine c_allreduce(group, data, reduction, stat) bind(c, name='halyard_fortran_allreduce')
      import
      type(halyard_group), intent(in) :: group
      type(description), intent(in) :: data
      integer(c_int), value :: reduction
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

contains

  subroutine halyard_group_create(ranks, tag, group, stat)
    integer, intent(in) :: ranks(:), tag
    type(halyard_group), intent(out) :: group
    integer, intent(out), optional :: stat
    integer :: status
    status = c_group_create(ranks, size(ranks, kind=c_size_t), int(tag, c_int64_t), group%handle)
    group%made = status == HALYARD_OK
    call report(status, stat)
  end subroutine

  subroutine halyard_group_destroy(group, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out), optional :: stat
    if (is_made(group, stat)) call report(c_group_destroy(handle_of(group)), stat)
  end subroutine

  subroutine halyard_group_size(group, members, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out) :: members
    integer, intent(out), optional :: stat
    if (is_made(group, stat)) call report(c_group_size(handle_of(group), members), stat)
  end subroutine

  subroutine halyard_group_member(group, member, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out) :: member
    integer, intent(out), optional :: stat
    if (is_made(group, stat)) call report(c_group_member(handle_of(group), member), stat)
  end subroutine

  subroutine halyard_barrier(group, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out), optional :: stat
    integer(c_int) :: refused
    if (is_made(group, stat)) then
      call report(c_barrier(handle_of(group)), stat)
    else  ! so the library knows that this rank may be a call behind
      refused = c_barrier(transfer(-1_c_intptr_t, handle_of(group)))
    end if
  end subroutine

  subroutine halyard_broadcast(group, data, root, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(inout), target :: data(..)
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    call c_broadcast(group, described(data), root, stat)
  end subroutine

  subroutine halyard_allgather(group, mine, all, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(in), target :: mine(..)
    type(*), intent(inout), target :: all(..)
    integer, intent(out), optional :: stat
    call c_allgather(group, described(mine), described(all), stat)
  end subroutine

#ifdef GENERICS_OVERLAP
  subroutine broadcast_scalar(group, data, root, stat)
    type(halyard_group), intent(in) :: group
    class(*), intent(inout), target :: data
    class(*), intent(in) :: root
    integer, intent(out), optional :: stat
    call c_broadcast(group, described_scalar(data), number_in(root), stat)
  end subroutine

  subroutine allgather_scalar(group, mine, all, stat)
    type(halyard_group), intent(in) :: group
    class(*), intent(in), target :: mine
    type(*), intent(inout), target :: all(:)
    integer, intent(out), optional :: stat
    call c_allgather(group, described_scalar(mine), described(all), stat)
  end subroutine
#endif

  ! In place.
  subroutine halyard_allreduce(group, data, reduction, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(inout), target :: data(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat
    call c_allreduce(group, described(data), reduction, stat)
  end subroutine

  subroutine halyard_recover(group, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out), optional :: stat
    if (is_made(group, stat)) call report(c_recover(handle_of(group)), stat)
  end subroutine

  ! Whether `group` may be used. If not, it ends the caller's call with an error.
  logical(c_bool) function is_made(group, stat) bind(c, name='halyard_fortran_is_made')
    type(halyard_group), intent(in) :: group
    integer(c_int), intent(out), optional :: stat
    is_made = group%made
    if (.not. is_made) call refuse(HALYARD_INVALID_ARGUMENT, 'the group was never made: set it with '// &
                                   'halyard_group_create, or to HALYARD_WORLD', stat)
  end function

  type(c_ptr) function handle_of(group)
    type(halyard_group), intent(in) :: group
    handle_of = group%handle
  end function
end module
