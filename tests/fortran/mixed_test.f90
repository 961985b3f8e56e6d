! A job of three, whose rank 0 makes only the C API's calls, as a program in C does. The others use the module.
program mixed_test
  use, intrinsic :: iso_c_binding
  use expectations
  use halyard
  implicit none
  interface
    integer(c_int) function init_in_c(options) bind(c, name='halyard_init')
      import
      type(c_ptr), value :: options
    end function
    integer(c_int) function broadcast_in_c(group, data, bytes, root) bind(c, name='halyard_broadcast')
      import
      type(c_ptr), value :: group
      integer(c_int) :: data(*)
      integer(c_size_t), value :: bytes
      integer(c_int), value :: root
    end function
    integer(c_int) function allgather_in_c(group, mine, all, bytes) bind(c, name='halyard_allgather')
      import
      type(c_ptr), value :: group
      integer(c_int) :: mine, all(*)
      integer(c_size_t), value :: bytes
    end function
  end interface
  type(halyard_group) :: pair, never_made
  character(8) :: text
  integer :: rank, numbers(3), way, stat
  real :: fraction = 0

  call get_environment_variable('HALYARD_RANK', text)
  read (text, *) rank
  call join()

  numbers = rank
  if (rank == 0) stat = broadcast_in_c(c_null_ptr, numbers, 12_c_size_t, 2)
  if (rank /= 0) call halyard_broadcast(HALYARD_WORLD, numbers, 2, stat)
  call expect(stat == HALYARD_OK .and. all(numbers == 2), 'a broadcast passes between the languages')
  call gather()
  call expect(stat == HALYARD_OK .and. all(numbers == [0, 1, 2]), 'so does an allgather')

  if (rank /= 0) then
    call halyard_group_create([1, 2], 0, pair)
    if (rank == 1) call halyard_broadcast(pair, rank, 0, stat)
    if (rank == 2) call halyard_broadcast(pair, fraction, 0, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'the Fortran members'' own group still compares types')
  end if

  do way = 1, 2
    if (rank == 1 .and. way == 1) call halyard_allgather(HALYARD_WORLD, rank, numbers(:2), stat)
    if (rank == 1 .and. way == 2) call halyard_allgather(never_made, rank, numbers, stat)
    call gather()
    call expect(stat == HALYARD_MISMATCH, 'the next allgather does not pass for a refused one')
    call halyard_finalize()
    call join()
  end do
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine join()
    if (rank == 0) stat = init_in_c(c_null_ptr)
    if (rank /= 0) call halyard_init()
  end subroutine

  subroutine gather()
    if (rank == 0) stat = allgather_in_c(c_null_ptr, rank, numbers, 4_c_size_t)
    if (rank /= 0) call halyard_allgather(HALYARD_WORLD, rank, numbers, stat)
  end subroutine
end program
