! halyard.h and this folder's C files, as Fortran sees them. Programs use the module `halyard` instead.
module halyard_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: halyard_edge
    integer(c_int) :: member, send_tag, receive_tag
    integer(c_size_t) :: send_bytes, receive_bytes
  end type

  type, bind(c) :: init_options
    integer(c_size_t) :: size = 0, heap_bytes = 0
    type(c_funptr) :: allgather = c_null_funptr
    type(c_ptr) :: allgather_argument = c_null_ptr
    integer(c_int) :: rank = 0, ranks = 0
    type(c_ptr) :: variables = c_null_ptr
    integer(c_size_t) :: variables_bytes = 0
    integer(c_int) :: set_up_despite_failure = 0
    integer(c_int64_t) :: keep_memory = 0, compares_types = 2
    integer(c_int32_t) :: call_path(4) = 0
    integer(c_int64_t) :: will_rejoin = 0
    type(c_ptr) :: program = c_null_ptr
    integer(c_int64_t) :: early_set_up = 0
  end type

  type, bind(c) :: wait_options
    integer(c_size_t) :: size = 0
    type(c_ptr) :: ranks = c_null_ptr
    integer(c_size_t) :: rank_count = 0
    type(c_ptr) :: group = c_null_ptr
    integer(c_int64_t) :: timeout_ns = 0
    integer(c_int64_t) :: is_slice = 0
  end type

  interface
    integer(c_int) function c_init(options) bind(c, name='halyard_init')
      import
      type(init_options), intent(in) :: options
    end function
    integer(c_int) function c_use_communicator(communicator, options) bind(c, name='halyard_fortran_use_communicator')
      import
      integer(c_int), value :: communicator
      type(init_options), intent(inout) :: options
    end function
    integer(c_int) function c_rejoin() bind(c, name='halyard_rejoin')
      import
    end function
    integer(c_int) function c_finalize() bind(c, name='halyard_finalize')
      import
    end function
    integer(c_int) function c_abort(exit_status) bind(c, name='halyard_abort')
      import
      integer(c_int), value :: exit_status
    end function
    integer(c_int) function c_rank(rank) bind(c, name='halyard_rank')
      import
      integer(c_int), intent(out) :: rank
    end function
    integer(c_int) function c_job_size(ranks) bind(c, name='halyard_size')
      import
      integer(c_int), intent(out) :: ranks
    end function
    integer(c_int) function c_incarnation(incarnation) bind(c, name='halyard_incarnation')
      import
      integer(c_int32_t), intent(out) :: incarnation
    end function
    integer(c_int) function c_span_begin(name) bind(c, name='halyard_span_begin')
      import
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function c_span_end() bind(c, name='halyard_span_end')
      import
    end function
    integer(c_int) function c_host_of(rank, host) bind(c, name='halyard_host_of')
      import
      integer(c_int), value :: rank
      integer(c_int), intent(out) :: host
    end function
    integer(c_int) function c_current_host_of(rank, host) bind(c, name='halyard_current_host_of')
      import
      integer(c_int), value :: rank
      integer(c_int), intent(out) :: host
    end function
    integer(c_int) function c_atomic(context, op, word, width, operand, expected, fetched, rank) &
        bind(c, name='halyard_atomic')
      import
      type(c_ptr), value :: context, word
      integer(c_int), value :: op, rank
      integer(c_size_t), value :: width
      integer(c_int64_t), value :: operand, expected
      integer(c_int64_t), intent(out), optional :: fetched
    end function
    integer(c_int) function c_fence(context) bind(c, name='halyard_fence')
      import
      type(c_ptr), value :: context
    end function
    integer(c_int) function c_quiet(context) bind(c, name='halyard_quiet')
      import
      type(c_ptr), value :: context
    end function
    integer(c_int) function c_wait(signal, compare, value, options, seen) bind(c, name='halyard_fortran_wait')
      import
      type(c_ptr), value :: signal
      integer(c_int), value :: compare
      integer(c_int64_t), value :: value
      type(wait_options), value :: options
      integer(c_int64_t), intent(out), optional :: seen
    end function
    integer(c_int) function c_group_create(ranks, count, tag, group) bind(c, name='halyard_group_create')
      import
      integer(c_int), intent(in) :: ranks(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: tag
      type(c_ptr), intent(out) :: group
    end function
    integer(c_int) function c_group_destroy(group) bind(c, name='halyard_group_destroy')
      import
      type(c_ptr), value :: group
    end function
    integer(c_int) function c_group_size(group, members) bind(c, name='halyard_group_size')
      import
      type(c_ptr), value :: group
      integer(c_int), intent(out) :: members
    end function
    integer(c_int) function c_group_member(group, member) bind(c, name='halyard_group_member')
      import
      type(c_ptr), value :: group
      integer(c_int), intent(out) :: member
    end function
    integer(c_int) function c_barrier(group) bind(c, name='halyard_barrier')
      import
      type(c_ptr), value :: group
    end function
    integer(c_int) function c_is_out(out) bind(c, name='halyard_is_out')
      import
      integer(c_int), intent(out) :: out
    end function
    integer(c_int) function c_halo_create(group, edges, types, bits, count, halo) &
        bind(c, name='halyard_fortran_halo_create')
      import
      type(c_ptr), value :: group
      type(halyard_edge), intent(in) :: edges(*)
      integer(c_int), intent(in) :: types(*), bits(*)
      integer(c_size_t), value :: count
      type(c_ptr), intent(out) :: halo
    end function
    integer(c_int) function c_halo_destroy(halo) bind(c, name='halyard_fortran_halo_destroy')
      import
      type(c_ptr), value :: halo
    end function
    integer(c_int) function c_halo_start(halo) bind(c, name='halyard_halo_start')
      import
      type(c_ptr), value :: halo
    end function
    integer(c_int) function c_halo_wait(halo) bind(c, name='halyard_halo_wait')
      import
      type(c_ptr), value :: halo
    end function
    integer(c_int) function c_halo_test(halo, done) bind(c, name='halyard_halo_test')
      import
      type(c_ptr), value :: halo
      integer(c_int), intent(inout) :: done
    end function
    integer(c_int) function c_grid_propose(group, shape, members) bind(c, name='halyard_grid_propose')
      import
      type(c_ptr), value :: group
      integer(c_int), intent(inout) :: shape(3)
      integer(c_int), intent(out) :: members(*)
    end function
    integer(c_int) function c_refuse(status, message) bind(c, name='halyard_fortran_refuse')
      import
      integer(c_int), value :: status
      character(kind=c_char), intent(in) :: message(*)
    end function
    subroutine c_note_failure() bind(c, name='halyard_fortran_note_failure')
    end subroutine
    integer(c_int) function c_failed_rank() bind(c, name='halyard_fortran_failed_rank')
      import
    end function
    integer(c_int) function c_failure_cause() bind(c, name='halyard_fortran_failure_cause')
      import
    end function
    subroutine c_message(text) bind(c, name='halyard_fortran_message')
      import
      character(kind=c_char, len=*), intent(out) :: text
    end subroutine
  end interface
end module
