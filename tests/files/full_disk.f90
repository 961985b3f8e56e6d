! Writes a long line to a declared file at each of 30 steps. In the first incarnation the file cannot grow for five steps,
! from the one that the argument gives. With a second argument, the file is not declared.
program full_disk
  use halyard
  use, intrinsic :: iso_c_binding
  implicit none
  interface
    integer(c_int) function get_limit(resource, limits) bind(c, name='getrlimit')
      import
      integer(c_int), value :: resource
      integer(c_long), intent(out) :: limits(2)
    end function
    integer(c_int) function set_limit(resource, limits) bind(c, name='setrlimit')
      import
      integer(c_int), value :: resource
      integer(c_long), intent(in) :: limits(2)
    end function
  end interface
  integer, parameter :: RLIMIT_FSIZE = 1, SIGXFSZ = 25, SIG_IGN = 1
  integer(c_long) :: limits(2)
  integer :: incarnation, stat, done, step, first
  integer, target :: state = 0
  character(20) :: word
  type(halyard_checkpoint) :: checkpoint

  call signal(SIGXFSZ, SIG_IGN)
  if (get_limit(RLIMIT_FSIZE, limits) /= 0) error stop 'getrlimit'
  call halyard_init_resilient()
  call halyard_incarnation(incarnation)
  call get_command_argument(1, word)
  read (word, *) first
  if (incarnation > 0) first = 1000
  if (command_argument_count() == 1) call halyard_file_open(21, 'text')
  if (command_argument_count() > 1) open (21, file='text')
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=10)
  call halyard_checkpoint_add(checkpoint, 'state', state)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done, 29
      call halyard_checkpoint_step(checkpoint, step, stat)
      if (stat == HALYARD_OK) call halyard_checkpoint_wait(checkpoint, stat)
      if (stat /= HALYARD_OK) exit
      if (step >= first .and. step < first + 5) stat = set_limit(RLIMIT_FSIZE, [0_c_long, limits(2)])
      write (21, '(i3000)') step
      stat = set_limit(RLIMIT_FSIZE, limits)
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  close (21)
  call halyard_finalize()
end program
