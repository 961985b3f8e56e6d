! Saves while another thread opens, writes and closes files, whose names it writes to a string. The argument is `often`, for a
! save at every step, `once`, or `ends`, for one after that thread has ended. With `declared` it is as `once`, and adds the
! files whose units cannot be flushed without their numbers. A second run only resumes.
program writer_thread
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
    integer(c_int) function join_thread(thread, result) bind(c, name='pthread_join')
      import
      integer(c_long), value :: thread
      type(c_ptr), value :: result
    end function
    integer(c_int) function duplicate(descriptor) bind(c, name='dup')
      import
      integer(c_int), value :: descriptor
    end function
    subroutine exit_at_once(status) bind(c, name='_exit')
      import
      integer(c_int), value :: status
    end subroutine
    integer function flush_both()
    end function
    subroutine write_snapshots(is_done) bind(c)
      import
      logical(c_bool), volatile :: is_done
    end subroutine
  end interface
  type(halyard_checkpoint) :: checkpoint
  integer, target :: state = 0
  integer(c_long) :: thread
  integer :: stat, step, log, late, line, twice(2)
  logical(c_bool), target, volatile :: is_done = .false.
  common /units/ twice
  character(8) :: way
  character(1000), asynchronous :: letters = repeat('x', 1000)

  call get_command_argument(1, way)
  call halyard_init()
  if (duplicate(1) < 0) error stop  ! so that each save searches for a second unit
  open (newunit=log, file='log')
  open (newunit=line, file='line', access='stream', form='formatted')
  open (newunit=twice(1), file='twice')
  open (newunit=twice(2), file='twice')
  open (newunit=late, file='asynchronous', form='unformatted', asynchronous='yes')
  if (way == 'declared') then
    call halyard_file_add('line')
    call halyard_file_add('asynchronous')
    call halyard_file_add('twice', flush_both)
  end if
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, directory=merge('saved', '     ', way /= 'often'))
  call halyard_checkpoint_add(checkpoint, 'state', state)
  call halyard_checkpoint_restore(checkpoint, step, stat)
  if (stat == HALYARD_OK) then
    call halyard_finalize()
    stop
  end if
  if (start_thread(thread, c_null_ptr, c_funloc(write_snapshots), c_loc(is_done)) /= 0) error stop
  do step = 1, 1000
    write (log, '(a)', advance='no') 'x'
    write (line, '(a)', advance='no') 'x'
    inquire (file='twice', number=stat)
    if (step == 1000) write (sum(twice) - stat, '(a)') repeat('x', step)
    ! Beside that thread, gfortran itself can crash on a format.
    if (step == 1000) write (late, asynchronous='yes') letters
    if (step == 1000 .and. way == 'ends') then
      is_done = .true.
      if (join_thread(thread, c_null_ptr) /= 0) error stop
    end if
    if (step == 1000 .or. way == 'often') call halyard_checkpoint_save(checkpoint, step)
  end do
  if (way /= 'often') call halyard_checkpoint_wait(checkpoint)
  call exit_at_once(0)
end program

integer function flush_both()
  integer :: twice(2)
  common /units/ twice
  flush (twice(1))
  flush (twice(2))
  flush_both = 0
end function

subroutine write_snapshots(is_done) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  logical(c_bool), volatile :: is_done
  character(20) :: name
  integer :: unit
  do while (.not. is_done)
    write (name, '(a, i0)') 'snapshot', 1
    open (newunit=unit, file=name, access='stream')
    write (unit) name
    close (unit)
  end do
end subroutine
