! Saves for a few seconds, while another thread opens a text stream, keeps it for a while, closes it and writes to a string.
program closing_thread
  use, intrinsic :: iso_c_binding
  use halyard
  implicit none
  interface
    integer(c_int) function start_thread(thread, attributes, body, argument) bind(c, name='pthread_create')
      import
      integer(c_long), intent(out) :: thread
      type(c_ptr), value :: attributes, argument
      type(c_funptr), value :: body
    end function
    subroutine exit_at_once(status) bind(c, name='_exit')
      import
      integer(c_int), value :: status
    end subroutine
    subroutine write_texts() bind(c)
    end subroutine
  end interface
  type(halyard_checkpoint) :: checkpoint
  integer, target :: state = 0
  integer(c_long) :: thread
  integer(c_int64_t) :: start, time, rate
  integer :: stat, step

  call halyard_init()
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call halyard_checkpoint_add(checkpoint, 'state', state)
  call halyard_checkpoint_restore(checkpoint, step, stat)
  if (start_thread(thread, c_null_ptr, c_funloc(write_texts), c_null_ptr) /= 0) error stop
  call system_clock(start, rate)
  do step = 1, 1000000
    call halyard_checkpoint_save(checkpoint, step)
    call system_clock(time)
    if (time - start > 8 * rate) exit
  end do
  call exit_at_once(0)
end program

subroutine write_texts() bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  interface
    subroutine sleep_for(microseconds) bind(c, name='usleep')
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  character(20) :: name
  integer :: unit, turn
  do turn = 1, huge(turn) - 1
    write (name, '(a, i0)') 'text', 1
    call sleep_for(20)
    open (newunit=unit, file=name, access='stream', form='formatted')
    call sleep_for(mod(turn, 100) * 10)
    close (unit)
  end do
end subroutine
