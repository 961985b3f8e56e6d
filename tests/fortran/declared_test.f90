! A list that functions save, beside a declared input. Rank 1 is killed at step 7.
module growing_list
  use, intrinsic :: iso_fortran_env, only: int8
  implicit none
  integer, allocatable :: list(:)
contains
  subroutine save_list(bytes, stat)
    integer(int8), allocatable, intent(out) :: bytes(:)
    integer, intent(out) :: stat
    bytes = transfer(list, [0_int8])
    stat = 0
  end subroutine

  subroutine restore_list(bytes, stat)
    integer(int8), intent(in) :: bytes(:)
    integer, intent(out) :: stat
    list = transfer(bytes, [0])
    stat = 0
  end subroutine
end module

program declared_test
  use growing_list
  use halyard
  implicit none
  integer :: rank, incarnation, done, step, stat
  character(4096) :: program_path
  type(halyard_checkpoint) :: checkpoint

  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  call get_command_argument(0, program_path)
  list = [0]
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=5)
  call halyard_checkpoint_add_input(checkpoint, program_path)
  call halyard_checkpoint_add_input(checkpoint, 'no such file', stat)
  if (index(halyard_message(stat), "'no such file'") == 0) print *, 'WRONG: a missing input was taken'
  call halyard_checkpoint_add_functions(checkpoint, 'list', save_list, restore_list)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    if (done /= 5 * incarnation) print *, 'WRONG: it goes on from step', done
    do step = done + 1, 12
      call halyard_checkpoint_step(checkpoint, step - 1, stat)
      if (stat == HALYARD_OK) call halyard_checkpoint_wait(checkpoint, stat)
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
      if (rank == 1 .and. incarnation == 0 .and. step == 7) call kill(getpid(), 9)
      list = [list, step]
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  if (incarnation /= 1 .or. size(list) /= 13 .or. sum(list) /= 78) print *, 'WRONG: the list is', list
  call halyard_finalize()
end program
