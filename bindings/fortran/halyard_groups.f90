! Groups of ranks. Their calls that carry data are in typed.inc.
module halyard_groups
  use halyard_c
  use halyard_statuses
  implicit none
  private

  public :: halyard_group_create, halyard_group_destroy, halyard_group_size, halyard_group_member, halyard_barrier
  public :: is_made, handle_of

  integer, parameter, public :: HALYARD_SUM = 0, HALYARD_MIN = 1, HALYARD_MAX = 2

  ! In C the world is the null handle, so the handle alone cannot tell it from a variable that was never set.
  type, bind(c), public :: halyard_group
    type(c_ptr), private :: handle = c_null_ptr
    logical(c_bool), private :: made = .false.
  end type
  type(halyard_group), parameter, public :: HALYARD_WORLD = halyard_group(c_null_ptr, .true.)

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
    else  ! the library must refuse it too, so that this rank cannot go on a call behind
      refused = c_barrier(transfer(-1_c_intptr_t, handle_of(group)))
    end if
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
