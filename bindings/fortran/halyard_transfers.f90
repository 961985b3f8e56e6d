! Puts, gets, atomics and waits, on the default context.
module halyard_transfers
  use halyard_c
  use halyard_descriptions
  use halyard_statuses
  use halyard_groups
  implicit none
  private

  public :: halyard_put, halyard_put_signal, halyard_get, halyard_atomic, halyard_fence, halyard_quiet, halyard_wait

  integer, parameter, public :: HALYARD_SIGNAL_SET = 0, HALYARD_SIGNAL_ADD = 1
  integer, parameter, public :: HALYARD_ATOMIC_SET = 0, HALYARD_ATOMIC_ADD = 1, HALYARD_ATOMIC_AND = 2, &
                                HALYARD_ATOMIC_OR = 3, HALYARD_ATOMIC_XOR = 4, HALYARD_ATOMIC_COMPARE_SWAP = 5, &
                                HALYARD_ATOMIC_READ = 6
  integer, parameter, public :: HALYARD_EQ = 0, HALYARD_NE = 1, HALYARD_GT = 2, HALYARD_GE = 3, HALYARD_LT = 4, &
                                HALYARD_LE = 5

  interface
    integer(c_int) function c_put(target, source, signal, value, op, rank) bind(c, name='halyard_fortran_put')
      import
      type(description), intent(in) :: target, source
      type(c_ptr), value :: signal
      integer(c_int64_t), value :: value
      integer(c_int), value :: op, rank
    end function

    integer(c_int) function c_get(destination, target, rank) bind(c, name='halyard_fortran_get')
      import
      type(description), intent(in) :: destination, target
      integer(c_int), value :: rank
    end function
  end interface

contains

  subroutine halyard_put(target, source, rank, stat)
    type(*), intent(inout), target :: target(..)
    type(*), intent(in), target :: source(..)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call report(c_put(described(target), described(source), c_null_ptr, 0_c_int64_t, HALYARD_SIGNAL_SET, rank), stat)
  end subroutine

  subroutine halyard_put_signal(target, source, signal, value, op, rank, stat)
    type(*), intent(inout), target :: target(..)
    type(*), intent(in), target :: source(..)
    integer(c_int64_t), intent(inout), target :: signal
    integer(c_int64_t), intent(in) :: value
    integer, intent(in) :: op, rank
    integer, intent(out), optional :: stat
    call report(c_put(described(target), described(source), c_loc(signal), value, op, rank), stat)
  end subroutine

  subroutine halyard_get(destination, target, rank, stat)
    type(*), intent(inout), target :: destination(..)
    type(*), intent(in), target :: target(..)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call report(c_get(described(destination), described(target), rank), stat)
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
