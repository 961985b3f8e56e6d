! What the tests check with. A failure is printed at once, and ends the program only after the job has ended.
module expectations
  use halyard, only: halyard_finalize, halyard_init
  implicit none
  private
  public :: expect, begin_another_job, stop_if_any_failed
  logical :: failed = .false.

contains

  subroutine expect(condition, behaviour)
    logical, intent(in) :: condition
    character(*), intent(in) :: behaviour
    if (.not. condition) print '(2a)', 'not so: ', behaviour
    failed = failed .or. .not. condition
  end subroutine

  ! After a mistake that has broken the world's group.
  subroutine begin_another_job()
    call halyard_finalize()
    call halyard_init()
  end subroutine

  subroutine stop_if_any_failed()
    if (failed) error stop 1
  end subroutine
end module
