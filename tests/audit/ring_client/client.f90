! The ring client again, through the Fortran module. Its options and its record are those of main.cc, but its waits
! always depend on the group. Its strips are sections with gaps.
program ring_client
  use, intrinsic :: iso_c_binding, only: c_int, c_long
  use, intrinsic :: iso_fortran_env, only: int64
  use halyard
  implicit none
  interface
    integer(c_int) function clock_gettime(clock, time) bind(c)
      import
      integer(c_int), value :: clock
      integer(c_long), intent(out) :: time(2)
    end function
  end interface
  integer, parameter :: words = 1024
  integer(int64), target :: state(words)  ! the input, the rank, the step and the sum, and a filling made from them
  integer(int64), pointer :: flat(:), inbox(:, :, :), arrived(:)
  integer(int64) :: counting(words), epoch, saves = 0, since = 0
  integer :: record, rank, neighbours(2), first, stat, i
  character(4096) :: folder
  type(halyard_group) :: group
  type(halyard_checkpoint) :: checkpoint

  call get_command_argument(1, folder)
  counting = [(i, i = 1, words)]
  rank = from_environment('HALYARD_RANK')
  open (newunit=record, file=trim(folder)//'/'//text(rank)//'-'//text(microseconds())//'.record', status='new')
  call halyard_file_ignore('*.record')
  call note('started', field('rank', rank)//field('pid', getpid()))
  call note('placed', field('machine', from_environment('AUDIT_MACHINE'))//field('job', from_environment('AUDIT_JOB')))
  call set_up()
  do while (halyard_checkpoint_loop(checkpoint, stat, first))
    call attempt()
    if (stat == HALYARD_OK) cycle
    call note_error('told')
    call note_saves()
    state(5:) = 0
  end do
  call must()
  call note('finalizing', '')
  call halyard_finalize(stat)
  call must()
  call note('finished', '')
  if (option('late') == 0) stop
  call pause_for(100000)
  call note('result', described())

contains

  subroutine set_up()
    integer, allocatable :: numbers(:), ranks(:)
    integer :: ranks_in_job, incarnation, place
    call halyard_init_resilient(stat=stat)
    call must()
    call halyard_size(ranks_in_job)
    call halyard_incarnation(incarnation)
    ranks = [(i, i = 0, ranks_in_job - 1)]
    numbers = merge(mod(ranks, option('groups')), ranks * option('groups') / ranks_in_job, option('striped') /= 0)
    ranks = pack(ranks, numbers == numbers(rank + 1))
    call note('joined', field('incarnation', incarnation)//',"ranks":'//listed(int(ranks, int64)))
    place = findloc(ranks, rank, 1)
    neighbours = ranks(modulo([place - 2, place], size(ranks)) + 1)
    group = HALYARD_WORLD
    if (option('groups') > 1) call halyard_group_create(ranks, 0, group)
    call halyard_alloc(flat, 4 * words)
    call halyard_alloc(arrived, 2)
    inbox(1:2, 1:words, 1:2) => flat
    call fill(int([option('input'), rank, 0, 0], int64))
    if (option('directory') /= 0) then
      call halyard_checkpoint_create(group, checkpoint, directory='checkpoints', interval_steps=option('interval'), &
                                     start_again_if_lost=option('start_again') /= 0)
    else
      call halyard_checkpoint_create(group, checkpoint, interval_steps=option('interval'), &
                                     start_again_if_lost=option('start_again') /= 0)
    end if
    call halyard_checkpoint_add(checkpoint, 'state', state)
  end subroutine

  subroutine attempt()
    type(halyard_checkpoint_info) :: info
    integer :: host, step
    since = microseconds()
    epoch = since
    arrived = 0
    call halyard_checkpoint_get_info(checkpoint, info)
    call halyard_current_host_of(rank, host)
    call note('restored', field('step', first)//field('origin', info%origin)//field('host', host)//described())
    call halyard_barrier(group, stat)
    if (stat == HALYARD_OK) call halyard_allreduce(group, epoch, HALYARD_MAX, stat)
    if (stat /= HALYARD_OK) return
    call note('running', field('epoch', epoch))
    step = first
    do while (.not. is_over(step))
      call halyard_checkpoint_step(checkpoint, step, stat)
      call note_saves()
      if (stat == HALYARD_OK) call exchange(step, step - first)
      if (stat /= HALYARD_OK) return
      call pause_for(option('pace_us'))
      step = step + 1
    end do
    if (stat /= HALYARD_OK) return
    call note('worked', '')
    if (option('late') == 0) call note('result', described())
  end subroutine

  logical function is_over(step)
    integer, intent(in) :: step
    integer :: stopping
    is_over = option('steps') /= 0 .and. step >= option('steps')
    if (option('steps') /= 0 .or. mod(step, 32) /= 0) return
    inquire (file=trim(folder)//'/stop', exist=is_over)
    stopping = merge(1, 0, is_over)
    call halyard_allreduce(group, stopping, HALYARD_MAX, stat)
    is_over = stopping /= 0 .or. stat /= HALYARD_OK
  end function

  subroutine exchange(step, steps)
    integer, intent(in) :: step, steps
    integer(int64) :: began
    integer :: half, side
    half = mod(steps, 2) + 1
    do side = 1, 2
      call halyard_put_signal(inbox(3 - side, :, half), strip(rank, step), arrived(half), 1_int64, HALYARD_SIGNAL_ADD, &
                              neighbours(side), stat=stat)
      if (stat /= HALYARD_OK) return
    end do
    began = microseconds()
    since = began
    call halyard_wait(arrived(half), HALYARD_GE, 2_int64 * (steps / 2 + 1), group=group, stat=stat)
    if (stat /= HALYARD_OK) return
    since = microseconds()
    do side = 1, 2
      if (any(inbox(side, :, half) /= strip(neighbours(side), step))) call note('wrong', ',"promise":"Arrival"')
    end do
    call fill([state(1:2), state(3) + 1, state(4) + sum(inbox(:, 1, half) - epoch - 1)])
    if (mod(steps, 8) /= 0 .and. since - began < 100000) return
    call note('stepped', field('step', step + 1)//field('steps', steps + 1)//field('began', began)//'e-6')
  end subroutine

  function strip(sender, step)
    integer, intent(in) :: sender, step
    integer(int64) :: strip(words)
    strip = counting + epoch + (option('input') * 1000_int64 + sender + 1) * (step + 1)
  end function

  subroutine fill(head)
    integer(int64), intent(in) :: head(4)
    state = [head, counting(5:) + sum(head)]
  end subroutine

  function described()
    character(:), allocatable :: described
    described = ',"state":'//listed(state(1:4)) &
                //field('whole', merge(1, 0, all(state(5:) == counting(5:) + sum(state(1:4)))))
  end function

  subroutine note_saves()
    type(halyard_checkpoint_info) :: info
    call halyard_checkpoint_get_info(checkpoint, info)
    if (info%saves == saves) return
    saves = info%saves
    call note('saved', field('step', info%saved_step)//field('hosts_lost', info%hosts_lost) &
              //field('ranks_lost', info%ranks_lost)//field('in_directory', info%in_directory))
  end subroutine

  subroutine note_error(event)
    character(*), intent(in) :: event
    call note(event, field('status', stat)//field('cause', halyard_failure_cause())//field('rank', halyard_failed_rank()) &
              //',"incarnation":null'//field('since', since)//'e-6'//field('returned', microseconds())//'e-6')
  end subroutine

  subroutine must()
    if (stat == HALYARD_OK) return
    call note_error('gave up')
    error stop halyard_message(stat)
  end subroutine

  subroutine note(event, fields)
    character(*), intent(in) :: event, fields
    character(:), allocatable :: line
    line = '{"event":"'//event//'"'//field('at', microseconds())//'e-6'//fields//'}'
    write (record, '(a)') line
    flush (record)
  end subroutine

  function text(number)
    class(*), intent(in) :: number
    character(:), allocatable :: text
    character(24) :: digits
    select type (number)
    type is (integer)
      write (digits, '(i0)') number
    type is (integer(int64))
      write (digits, '(i0)') number
    end select
    text = trim(digits)
  end function

  function field(name, number)
    character(*), intent(in) :: name
    class(*), intent(in) :: number
    character(:), allocatable :: field
    field = ',"'//name//'":'//text(number)
  end function

  function listed(numbers)
    integer(int64), intent(in) :: numbers(:)
    character(:), allocatable :: listed
    character(1024) :: digits
    write (digits, '(*(i0, :, ","))') numbers
    listed = '['//trim(digits)//']'
  end function

  integer(int64) function microseconds()
    integer(c_long) :: time(2)
    if (clock_gettime(0, time) /= 0) error stop 'no clock'
    microseconds = time(1) * 1000000 + time(2) / 1000
  end function

  subroutine pause_for(duration)  ! in microseconds
    integer, intent(in) :: duration
    interface
      subroutine usleep(duration) bind(c)
        import
        integer(c_int), value :: duration
      end subroutine
    end interface
    call usleep(duration)
  end subroutine

  integer function from_environment(name)
    character(*), intent(in) :: name
    character(24) :: digits
    call get_environment_variable(name, digits)
    read (digits, *) from_environment
  end function

  integer function option(name)  ! 0 if it was not given
    character(*), intent(in) :: name
    character(64) :: word
    integer :: place
    option = 0
    do place = 2, command_argument_count()
      call get_command_argument(place, word)
      if (index(word, name//'=') == 1) read (word(len(name) + 2:), *) option
    end do
  end function
end program
