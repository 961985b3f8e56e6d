! Halyard for Fortran. The calls are those of halyard.h, on the default context; docs/fortran.md has the differences.
!
! Each takes an optional `stat` last, as ALLOCATE does. Without it, a failure stops the program with its message.
module halyard
  use halyard_c
  implicit none
  private

  public :: halyard_edge
  public :: halyard_init, halyard_finalize, halyard_abort, halyard_rank, halyard_size, halyard_incarnation
  public :: halyard_host_of, halyard_alloc, halyard_free, halyard_put, halyard_put_signal, halyard_get
  public :: halyard_atomic, halyard_fence, halyard_quiet, halyard_wait, halyard_group_create, halyard_group_destroy
  public :: halyard_group_size, halyard_group_member, halyard_barrier, halyard_broadcast, halyard_allgather
  public :: halyard_allreduce, halyard_recover, halyard_is_out, halyard_halo_create, halyard_halo_destroy
  public :: halyard_halo_pack, halyard_halo_start, halyard_halo_wait, halyard_halo_unpack, halyard_grid_propose
  public :: halyard_message, halyard_failed_rank

  integer, parameter, public :: HALYARD_OK = 0, HALYARD_PEER_FAILED = 1, HALYARD_TIMED_OUT = 2, &
                                HALYARD_INVALID_ARGUMENT = 3, HALYARD_HEAP_FULL = 4, HALYARD_NO_RESOURCES = 5, &
                                HALYARD_MISMATCH = 6, HALYARD_BAD_SETTING = 7, HALYARD_NOT_STARTED = 8, &
                                HALYARD_LAUNCH_FAILED = 9, HALYARD_INTERNAL_ERROR = 10
  integer, parameter, public :: HALYARD_BAD_ARRAY = -1  ! an array of the wrong size, type or layout
  integer, parameter, public :: HALYARD_SIGNAL_SET = 0, HALYARD_SIGNAL_ADD = 1
  integer, parameter, public :: HALYARD_ATOMIC_SET = 0, HALYARD_ATOMIC_ADD = 1, HALYARD_ATOMIC_AND = 2, &
                                HALYARD_ATOMIC_OR = 3, HALYARD_ATOMIC_XOR = 4, HALYARD_ATOMIC_COMPARE_SWAP = 5, &
                                HALYARD_ATOMIC_READ = 6
  integer, parameter, public :: HALYARD_EQ = 0, HALYARD_NE = 1, HALYARD_GT = 2, HALYARD_GE = 3, HALYARD_LT = 4, &
                                HALYARD_LE = 5
  integer, parameter, public :: HALYARD_SUM = 0, HALYARD_MIN = 1, HALYARD_MAX = 2

  type, public :: halyard_group
    type(c_ptr), private :: handle = c_null_ptr
  end type
  type(halyard_group), parameter, public :: HALYARD_WORLD = halyard_group(c_null_ptr)

  type, public :: halyard_halo
    type(c_ptr), private :: handle = c_null_ptr
    type(halyard_edge), allocatable, private :: edges(:)
  end type

  interface halyard_alloc
    module procedure alloc_real32, alloc_real64, alloc_int32, alloc_int64
  end interface

contains

  subroutine halyard_init(set_up_despite_failure, stat)
    logical, intent(in), optional :: set_up_despite_failure
    integer, intent(out), optional :: stat
    type(init_options) :: options
    options%size = c_sizeof(options)
    if (present(set_up_despite_failure)) options%set_up_despite_failure = merge(1, 0, set_up_despite_failure)
    call report(c_init(options), stat)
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

  subroutine alloc_real32(array, count, stat)
    real(c_float), pointer, intent(out) :: array(:)
    integer, intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_real64(array, count, stat)
    real(c_double), pointer, intent(out) :: array(:)
    integer, intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_int32(array, count, stat)
    integer(c_int32_t), pointer, intent(out) :: array(:)
    integer, intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_int64(array, count, stat)
    integer(c_int64_t), pointer, intent(out) :: array(:)
    integer, intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine halyard_free(array, stat)
    type(*), intent(in), target :: array(..)
    integer, intent(out), optional :: stat
    call report(c_free(c_loc(array)), stat)
  end subroutine

  subroutine halyard_put(target, source, rank, stat)
    type(*), intent(inout), target :: target(..)
    type(*), intent(in) :: source(..)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call report(c_put(target, source, c_null_ptr, 0_c_int64_t, HALYARD_SIGNAL_SET, rank), stat)
  end subroutine

  subroutine halyard_put_signal(target, source, signal, value, op, rank, stat)
    type(*), intent(inout), target :: target(..)
    type(*), intent(in) :: source(..)
    integer(c_int64_t), intent(inout), target :: signal
    integer(c_int64_t), intent(in) :: value
    integer, intent(in) :: op, rank
    integer, intent(out), optional :: stat
    call report(c_put(target, source, c_loc(signal), value, op, rank), stat)
  end subroutine

  subroutine halyard_get(destination, target, rank, stat)
    type(*), intent(inout) :: destination(..)
    type(*), intent(in), target :: target(..)
    integer, intent(in) :: rank
    integer, intent(out), optional :: stat
    call report(c_get(destination, target, rank), stat)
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

  ! The wait depends on `group`, or on every rank. `timeout` is in seconds.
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
    if (present(group)) options%group = group%handle
    ! To C, 0 means no timeout; and a huge real would overflow.
    if (present(timeout)) options%timeout_ns = int(min(max(timeout * 1d9, 1d0), 9d18), c_int64_t)
    call report(c_wait(c_loc(signal), compare, value, options, seen), stat)
  end subroutine

  subroutine halyard_group_create(ranks, tag, group, stat)
    integer, intent(in) :: ranks(:), tag
    type(halyard_group), intent(out) :: group
    integer, intent(out), optional :: stat
    call report(c_group_create(ranks, size(ranks, kind=c_size_t), int(tag, c_int64_t), group%handle), stat)
  end subroutine

  subroutine halyard_group_destroy(group, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out), optional :: stat
    call report(c_group_destroy(group%handle), stat)
  end subroutine

  subroutine halyard_group_size(group, members, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out) :: members
    integer, intent(out), optional :: stat
    call report(c_group_size(group%handle, members), stat)
  end subroutine

  subroutine halyard_group_member(group, member, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out) :: member
    integer, intent(out), optional :: stat
    call report(c_group_member(group%handle, member), stat)
  end subroutine

  subroutine halyard_barrier(group, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out), optional :: stat
    call report(c_barrier(group%handle), stat)
  end subroutine

  subroutine halyard_broadcast(group, data, root, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(inout) :: data(..)
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    call report(c_broadcast(group%handle, data, root), stat)
  end subroutine

  subroutine halyard_allgather(group, mine, all, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(in) :: mine(..)
    type(*), intent(inout) :: all(..)
    integer, intent(out), optional :: stat
    call report(c_allgather(group%handle, mine, all), stat)
  end subroutine

  ! In place.
  subroutine halyard_allreduce(group, data, reduction, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(inout) :: data(..)
    integer, intent(in) :: reduction
    integer, intent(out), optional :: stat
    call report(c_allreduce(group%handle, data, reduction), stat)
  end subroutine

  subroutine halyard_recover(group, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(out), optional :: stat
    call report(c_recover(group%handle), stat)
  end subroutine

  subroutine halyard_is_out(out, stat)
    logical, intent(out) :: out
    integer, intent(out), optional :: stat
    integer(c_int) :: flag
    flag = 0
    call report(c_is_out(flag), stat)
    out = flag /= 0
  end subroutine

  subroutine halyard_halo_create(group, edges, halo, stat)
    type(halyard_group), intent(in) :: group
    type(halyard_edge), intent(in) :: edges(:)
    type(halyard_halo), intent(out) :: halo
    integer, intent(out), optional :: stat
    halo%edges = edges
    call report(c_halo_create(group%handle, edges, size(edges, kind=c_size_t), halo%handle), stat)
  end subroutine

  subroutine halyard_halo_destroy(halo, stat)
    type(halyard_halo), intent(inout) :: halo
    integer, intent(out), optional :: stat
    call report(c_halo_destroy(halo%handle), stat)
    halo%handle = c_null_ptr
  end subroutine

  ! Copies `data` into the outbox of edges(edge).
  subroutine halyard_halo_pack(halo, edge, data, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(in) :: edge
    type(*), intent(in) :: data(..)
    integer, intent(out), optional :: stat
    call report(c_halo_pack(halo%handle, halo%edges, edge, data), stat)
  end subroutine

  subroutine halyard_halo_start(halo, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(out), optional :: stat
    call report(c_halo_start(halo%handle), stat)
  end subroutine

  subroutine halyard_halo_wait(halo, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(out), optional :: stat
    call report(c_halo_wait(halo%handle), stat)
  end subroutine

  ! Copies the inbox of edges(edge) into `data`.
  subroutine halyard_halo_unpack(halo, edge, data, stat)
    type(halyard_halo), intent(in) :: halo
    integer, intent(in) :: edge
    type(*), intent(inout) :: data(..)
    integer, intent(out), optional :: stat
    call report(c_halo_unpack(halo%handle, halo%edges, edge, data), stat)
  end subroutine

  ! Zeros in `shape` are filled in, and `members` comes back in that shape.
  subroutine halyard_grid_propose(group, shape, members, stat)
    type(halyard_group), intent(in) :: group
    integer, intent(inout) :: shape(3)
    integer, allocatable, intent(out) :: members(:, :, :)
    integer, intent(out), optional :: stat
    integer, allocatable :: list(:)
    integer :: count, status
    status = c_group_size(group%handle, count)
    if (status == HALYARD_OK) then
      allocate (list(count))
      status = c_grid_propose(group%handle, shape, list)
    end if
    if (status == HALYARD_OK) members = reshape(list, shape)
    call report(status, stat)
  end subroutine

  ! Why this thread's latest call returned `stat`.
  function halyard_message(stat) result(message)
    integer, intent(in) :: stat
    character(:), allocatable :: message
    character(1024) :: text
    call c_message(stat, text)
    message = trim(text)
  end function

  ! The rank that was at fault in this thread's latest failure, or -1.
  integer function halyard_failed_rank()
    halyard_failed_rank = c_failed_rank()
  end function

  logical function allocated_ok(count, bits, memory, stat)
    integer, intent(in) :: count, bits
    type(c_ptr), intent(out) :: memory
    integer, intent(out), optional :: stat
    integer :: status
    status = c_alloc(int(count, c_size_t) * (bits / 8), 0_c_size_t, memory)
    call report(status, stat)
    allocated_ok = status == HALYARD_OK
  end function

  subroutine report(status, stat)
    use, intrinsic :: iso_fortran_env, only: error_unit
    integer, intent(in) :: status
    integer, intent(out), optional :: stat
    if (status /= HALYARD_OK) call c_note_failure(status)
    if (present(stat)) then
      stat = status
    else if (status /= HALYARD_OK) then
      write (error_unit, '(2a)') 'halyard: ', halyard_message(status)
      stop 1, quiet=.true.
    end if
  end subroutine
end module
