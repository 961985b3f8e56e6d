! Each step writes one number over the file 'report': with the argument `reads` the last one plus 1, and otherwise a residual.
! Rank 1 dies once.
program total
  use halyard
  implicit none
  integer :: rank, incarnation, stat, done, step, number, missing, began, now
  integer, target :: state = 0
  character(20) :: way
  type(halyard_checkpoint) :: checkpoint

  call halyard_init_resilient()
  call get_command_argument(1, way)
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=5)
  call halyard_checkpoint_add(checkpoint, 'state', state)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done, 11
      call halyard_checkpoint_step(checkpoint, step, stat)
      if (stat == HALYARD_OK) call halyard_checkpoint_wait(checkpoint, stat)
      if (stat /= HALYARD_OK) exit
      if (rank == 0) call update()
      call halyard_barrier(HALYARD_WORLD, stat)
      if (step == 8 .and. rank == 1 .and. incarnation == 0) call kill(getpid(), 9)
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  call halyard_finalize()

contains

  subroutine update()
    call system_clock(began)
    do ! until files get a later date than the save has
      call system_clock(now)
      if (now - began > 20) exit
    end do
    open (10, file='report')
    number = 99 - step
    if (way == 'reads') then
      read (10, *, iostat=missing) number
      rewind (10)
    end if
    write (10, *) number + 1
    close (10)
  end subroutine
end program
