! Rank 0 writes sample N of a trace at place N of a file, and no save is waited for. Rank 1 is killed once, at step 70 of 100.
! The arguments say whether the unit is `new` or 10, and whether the file is `added`.
program trace
  use halyard
  implicit none
  integer :: rank, incarnation, unit, stat, done, step
  real(8), target :: x = 0
  character(20) :: number, way
  type(halyard_checkpoint) :: checkpoint

  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  call get_command_argument(1, number)
  call get_command_argument(2, way)
  unit = 10
  if (rank == 0 .and. number == 'new') open (newunit=unit, file='trace', access='stream', form='unformatted')
  if (rank == 0 .and. number /= 'new') open (unit, file='trace', access='stream', form='unformatted')
  if (rank == 0 .and. way == 'added') call halyard_file_add('trace')
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, name='trace', interval_steps=20)
  call halyard_checkpoint_add(checkpoint, 'x', x)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    if (rank == 0) print '(a, i0)', 'from step ', done
    do step = done + 1, 100
      if (rank == 1 .and. incarnation == 0 .and. step == 70) call kill(getpid(), 9)
      call halyard_checkpoint_step(checkpoint, step - 1, stat)
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
      x = x + 1
      if (rank == 0) write (unit, pos=8 * step - 7) x
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  if (rank == 0) close (unit)
  call halyard_finalize()
end program
