! Fibonacci numbers in two time levels. The argument is "right", or names a mistake.
program fibonacci
  use halyard
  implicit none
  integer, target :: levels(1, 0:1) = 1
  integer, pointer :: now(:), next(:), spare(:)
  integer :: rank, done, step, stat
  character(16) :: mistake
  type(halyard_checkpoint) :: checkpoint

  call get_command_argument(1, mistake)
  call halyard_init_resilient()
  call halyard_rank(rank)
  now => levels(:, 0)
  next => levels(:, 1)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=4)
  call halyard_checkpoint_add(checkpoint, 'even', now)
  if (mistake /= 'no-odd') call halyard_checkpoint_add(checkpoint, 'odd', next)

  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done, 11
      call halyard_checkpoint_step(checkpoint, step, stat)
      if (stat /= HALYARD_OK) exit
      if (mistake /= 'swapped') then
        now => levels(:, mod(step, 2))
        next => levels(:, 1 - mod(step, 2))
      end if
      next = next + now
      spare => now
      now => next
      next => spare
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  if (rank == 0) print '(i0)', levels(1, 0)
  call halyard_finalize()
end program
