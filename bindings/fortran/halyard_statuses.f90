! Statuses, and how a call reports them.
module halyard_statuses
  use halyard_c
  implicit none
  private

  public :: halyard_message, halyard_failed_rank, halyard_failure_cause, report, refuse

  integer, parameter, public :: HALYARD_OK = 0, HALYARD_PEER_FAILED = 1, HALYARD_TIMED_OUT = 2, &
                                HALYARD_INVALID_ARGUMENT = 3, HALYARD_HEAP_FULL = 4, HALYARD_NO_RESOURCES = 5, &
                                HALYARD_MISMATCH = 6, HALYARD_BAD_SETTING = 7, HALYARD_NOT_STARTED = 8, &
                                HALYARD_LAUNCH_FAILED = 9, HALYARD_INTERNAL_ERROR = 10, HALYARD_NO_CHECKPOINT = 11
  integer, parameter, public :: HALYARD_BAD_ARRAY = -1  ! an array of the wrong size, type or layout
  integer, parameter, public :: HALYARD_CAUSE_NONE = 0, HALYARD_CAUSE_EXITED = 1, HALYARD_CAUSE_SILENT = 2, &
                                HALYARD_CAUSE_PAUSED = 3, HALYARD_CAUSE_UNREACHABLE = 4, &
                                HALYARD_CAUSE_NO_MAJORITY = 5, HALYARD_CAUSE_LEFT = 6, HALYARD_CAUSE_OWN_ERROR = 7, &
                                HALYARD_CAUSE_UNCONFIRMED = 8

contains

  ! Why this thread's latest failing call returned `stat`.
  function halyard_message(stat) result(message)
    integer, intent(in) :: stat
    character(:), allocatable :: message
    character(1024) :: text
    text = ''
    if (stat /= HALYARD_OK) call c_message(text)
    message = trim(text)
  end function

  ! The rank that was at fault in this thread's latest failure, or -1.
  integer function halyard_failed_rank()
    halyard_failed_rank = c_failed_rank()
  end function

  ! The cause of that failure: one of the HALYARD_CAUSE constants.
  integer function halyard_failure_cause()
    halyard_failure_cause = c_failure_cause()
  end function

  ! Ends each call: hands `status` to the caller, or stops the program if it has failed and `stat` is absent.
  subroutine report(status, stat) bind(c, name='halyard_fortran_report')
    use, intrinsic :: iso_fortran_env, only: error_unit
    integer(c_int), value :: status
    integer(c_int), intent(out), optional :: stat
    if (status /= HALYARD_OK) call c_note_failure()
    if (present(stat)) then
      stat = status
    else if (status /= HALYARD_OK) then
      write (error_unit, '(2a)') 'halyard: ', halyard_message(status)
      if (status == HALYARD_PEER_FAILED) write (error_unit, '(a)') 'halyard: stopping, since the call has no stat= argument'
      stop 1, quiet=.true.
    end if
  end subroutine

  ! Ends a call that the module refuses without asking the library.
  subroutine refuse(status, message, stat)
    integer, intent(in) :: status
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    call report(c_refuse(status, message//c_null_char), stat)
  end subroutine
end module
