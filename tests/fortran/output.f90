! Each rank writes sample N at place N of a file of each kind. Rank 1 is killed once, long after a checkpoint.
program output
  use, intrinsic :: iso_c_binding
  use halyard
  implicit none
  interface
    type(c_ptr) function c_open(path, mode) bind(c, name='fopen')
      import
      character(kind=c_char), intent(in) :: path(*), mode(*)
    end function
    integer(c_int) function c_put(byte, stream) bind(c, name='fputc')
      import
      integer(c_int), value :: byte
      type(c_ptr), value :: stream
    end function
  end interface
  integer :: rank, incarnation, unit, stat, done, step
  integer, target :: state = 0
  type(c_ptr) :: stream
  type(halyard_checkpoint) :: checkpoint

  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  open (10, file='numbered.'//achar(48 + rank), access='stream')
  open (newunit=unit, file='new.'//achar(48 + rank), access='stream')
  call halyard_file_add('numbered.'//achar(48 + rank))
  stream = c_open('appended.'//achar(48 + rank)//c_null_char, 'a'//c_null_char)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=20)
  call halyard_checkpoint_add(checkpoint, 'state', state)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    if (incarnation > 0 .and. done == 0) error stop 'no checkpoint was restored'
    do step = done + 1, 100
      if (rank == 1 .and. incarnation == 0 .and. step == 70) call kill(getpid(), 9)
      call halyard_checkpoint_step(checkpoint, step - 1, stat)
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
      write (10, pos=step) achar(step)
      write (unit, pos=step) achar(step)
      state = c_put(step, stream)
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  call halyard_finalize()
end program
