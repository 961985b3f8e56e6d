! A save beside a unit that the caller holds, or beside a file that cannot be written. The argument names the case.
program troubled_output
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
    integer(c_int) function c_limit(resource, limits) bind(c, name='setrlimit')
      import
      integer(c_int), value :: resource
      integer(c_long), intent(in) :: limits(2)
    end function
  end interface
  integer, parameter :: RLIMIT_FSIZE = 1, SIGXFSZ = 25, SIG_IGN = 1
  integer, target :: state = 0
  character(20) :: how
  character(4) :: word

  call get_command_argument(1, how)
  call halyard_init_resilient()
  open (10, file='held', access='stream')
  open (11, file='free', access='stream')
  select case (how)
  case ('printed')
    print '(i0)', saves()
  case ('written')
    write (11) 'early'
    write (10) saves()
    call kill(getpid(), 9)
  case ('pipes')
    open (12, file='input', access='stream')
    open (13, file='output', access='stream')
    read (12) word(:2)
    write (13) word(:2)
    state = saves()
    read (12) word(3:)
    print '(a)', word
    flush (6)
    call kill(getpid(), 9)
  case default
    state = saves()
    print '(a)', halyard_message(state)
  end select
  call halyard_finalize(state)

contains

  integer function saves() result(stat)
    type(halyard_checkpoint) :: checkpoint
    integer :: step
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    call halyard_checkpoint_add(checkpoint, 'state', state)
    call halyard_checkpoint_restore(checkpoint, step, stat)
    if (how == 'full-unit') write (11) 'lost'
    if (how == 'full-stream') state = c_put(65, c_open('stream'//c_null_char, 'w'//c_null_char))
    if (how(:4) == 'full') then
      call signal(SIGXFSZ, SIG_IGN)
      stat = c_limit(RLIMIT_FSIZE, [0_c_long, 0_c_long])
    end if
    do step = 1, 3
      call halyard_checkpoint_save(checkpoint, step, stat)
      if (stat /= HALYARD_OK) return
    end do
  end function
end program
