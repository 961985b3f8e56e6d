! Joining and leaving the job, and asking about it.
module halyard_job
  use halyard_c
  use halyard_statuses
  implicit none
  private

  public :: halyard_init, halyard_finalize, halyard_abort, halyard_rank, halyard_size, halyard_incarnation
  public :: halyard_init_resilient, halyard_rejoin, halyard_host_of, halyard_current_host_of, halyard_is_out
  public :: halyard_span_begin, halyard_span_end

  ! One more argument of the first would break the programs that are linked with it.
  interface halyard_init
    module procedure halyard_init, init_with_early_set_up
  end interface

  interface halyard_init_resilient
    module procedure halyard_init_resilient, init_resilient_with_early_set_up
  end interface

contains

  ! With `communicator`, the job is that MPI communicator's processes, with the same ranks. From mpi_f08, pass its
  ! MPI_VAL. `heap_bytes` overrides HALYARD_HEAP_SIZE.
  subroutine halyard_init(set_up_despite_failure, stat, communicator, heap_bytes, will_rejoin)
    logical, intent(in), optional :: set_up_despite_failure, will_rejoin
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: communicator
    integer(c_int64_t), intent(in), optional :: heap_bytes
    call init_with_early_set_up(set_up_despite_failure, stat, communicator, heap_bytes, will_rejoin, .false.)
  end subroutine

  subroutine init_with_early_set_up(set_up_despite_failure, stat, communicator, heap_bytes, will_rejoin, early_set_up)
    logical, intent(in), optional :: set_up_despite_failure, will_rejoin
    logical, intent(in) :: early_set_up
    integer, intent(out), optional :: stat
    integer, intent(in), optional :: communicator
    integer(c_int64_t), intent(in), optional :: heap_bytes
    type(init_options) :: options
    integer :: status
    options%size = c_sizeof(options)
    ! These are off by default: halyard/job.h says what they gain and cost, and names the journal's pages.
    options%early_set_up = merge(1, 0, early_set_up)
    if (present(will_rejoin)) options%will_rejoin = merge(1, 0, will_rejoin)
    if (present(set_up_despite_failure)) options%set_up_despite_failure = merge(1, 0, set_up_despite_failure)
    if (present(heap_bytes)) options%heap_bytes = heap_bytes
    status = HALYARD_OK
    if (present(communicator)) status = c_use_communicator(communicator, options)
    if (status == HALYARD_OK) status = c_init(options)
    call report(status, stat)
  end subroutine

  ! For a program with checkpoints. It leaves SIGTERM to the launcher, and so lives to save when its machine shuts down.
  subroutine halyard_init_resilient(stat, heap_bytes, will_rejoin)
    logical, intent(in), optional :: will_rejoin
    integer, intent(out), optional :: stat
    integer(c_int64_t), intent(in), optional :: heap_bytes
    call halyard_init(.true., stat, heap_bytes=heap_bytes, will_rejoin=will_rejoin)
  end subroutine

  subroutine init_resilient_with_early_set_up(stat, heap_bytes, will_rejoin, early_set_up)
    logical, intent(in), optional :: will_rejoin
    logical, intent(in) :: early_set_up
    integer, intent(out), optional :: stat
    integer(c_int64_t), intent(in), optional :: heap_bytes
    call halyard_init(.true., stat, heap_bytes=heap_bytes, will_rejoin=will_rejoin, early_set_up=early_set_up)
  end subroutine

  subroutine halyard_rejoin(stat)
    integer, intent(out), optional :: stat
    call report(c_rejoin(), stat)
  end subroutine

  subroutine halyard_finalize(stat)
    integer, intent(out), optional :: stat
    call report(c_finalize(), stat)
  end subroutine

  subroutine halyard_abort(exit_status, stat)
    integer, intent(in) :: exit_status
    integer, intent(out), optional :: stat
    call report(c_abort(exit_status), stat)
  end subroutine

  subroutine halyard_rank(rank, stat)
    integer, intent(out) :: rank
    integer, intent(out), optional :: stat
    call report(c_rank(rank), stat)
  end subroutine

  subroutine halyard_size(ranks, stat)
    integer, intent(out) :: ranks
    integer, intent(out), optional :: stat
    call report(c_job_size(ranks), stat)
  end subroutine

  subroutine halyard_incarnation(incarnation, stat)
    integer, intent(out) :: incarnation
    integer, intent(out), optional :: stat
    call report(c_incarnation(incarnation), stat)
  end subroutine

  subroutine halyard_host_of(rank, host, stat)
    integer, intent(in) :: rank
    integer, intent(out) :: host
    integer, intent(out), optional :: stat
    call report(c_host_of(rank, host), stat)
  end subroutine

  subroutine halyard_current_host_of(rank, host, stat)
    integer, intent(in) :: rank
    integer, intent(out) :: host
    integer, intent(out), optional :: stat
    call report(c_current_host_of(rank, host), stat)
  end subroutine

  subroutine halyard_is_out(out, stat)
    logical, intent(out) :: out
    integer, intent(out), optional :: stat
    integer(c_int) :: flag
    flag = 0
    call report(c_is_out(flag), stat)
    out = flag /= 0
  end subroutine

  subroutine halyard_span_begin(name, stat)
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    call report(c_span_begin(trim(name)//c_null_char), stat)
  end subroutine

  subroutine halyard_span_end(stat)
    integer, intent(out), optional :: stat
    call report(c_span_end(), stat)
  end subroutine
end module
