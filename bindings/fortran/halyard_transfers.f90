! Atomics, waits and the other calls on symmetric memory that are alike for every type. They use the default context.
module halyard_transfers
  use halyard_c
  use halyard_statuses
  use halyard_groups
  implicit none
  private

  public :: halyard_free, halyard_atomic, halyard_fence, halyard_quiet, halyard_wait

  integer, parameter, public :: HALYARD_SIGNAL_SET = 0, HALYARD_SIGNAL_ADD = 1
  integer, parameter, public :: HALYARD_ATOMIC_SET = 0, HALYARD_ATOMIC_ADD = 1, HALYARD_ATOMIC_AND = 2, &
                                HALYARD_ATOMIC_OR = 3, HALYARD_ATOMIC_XOR = 4, HALYARD_ATOMIC_COMPARE_SWAP = 5, &
                                HALYARD_ATOMIC_READ = 6
  integer, parameter, public :: HALYARD_EQ = 0, HALYARD_NE = 1, HALYARD_GT = 2, HALYARD_GE = 3, HALYARD_LT = 4, &
                                HALYARD_LE = 5

  interface
    subroutine c_free(array, stat) bind(c, name='halyard_fortran_free')
      import
      type(*), intent(in), target :: array(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

contains

  subroutine halyard_free(array, stat)
    type(*), intent(in), target :: array(..)
    integer, intent(out), optional :: stat
    call c_free(array, stat)
  end subroutine

  subroutine halyard_atomic(op, word, operand, rank, expected, fetched, stat)
    integer, intent(in) :: op, rank
    integer(c_int64_t), intent(inout), target :: word
    integer(c_int64_t), intent(in) :: operand
    integer(c_int64_t), intent(in), optional :: expected
    integer(c_int64_t), intent(out), optional :: fetched
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: old
    old = 0
    if (present(expected)) old = expected
    call report(c_atomic(c_null_ptr, op, c_loc(word), c_sizeof(word), operand, old, fetched, rank), stat)
  end subroutine

  subroutine halyard_fence(stat)
    integer, intent(out), optional :: stat
    call report(c_fence(c_null_ptr), stat)
  end subroutine

  subroutine halyard_quiet(stat)
    integer, intent(out), optional :: stat
    call report(c_quiet(c_null_ptr), stat)
  end subroutine

  ! The wait depends on `group`, or on every rank. The comparison is signed. `timeout` is in seconds.
  subroutine halyard_wait(signal, compare, value, group, timeout, seen, stat)
    integer(c_int64_t), intent(inout), target :: signal
    integer, intent(in) :: compare
    integer(c_int64_t), intent(in) :: value
    type(halyard_group), intent(in), optional :: group
    real, intent(in), optional :: timeout
    integer(c_int64_t), intent(out), optional :: seen
    integer, intent(out), optional :: stat
    type(wait_options) :: options
    options%size = c_sizeof(options)
    if (present(group)) then
      if (.not. is_made(group, stat)) return
      options%group = handle_of(group)
    end if
    ! To C, 0 means no timeout; and a huge real would overflow.
    if (present(timeout)) options%timeout_ns = int(min(max(timeout * 1d9, 1d0), 9d18), c_int64_t)
    call report(c_wait(c_loc(signal), compare, value, options, seen), stat)
  end subroutine
end module
