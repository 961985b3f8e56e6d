! Rank 0 writes a heading in the set-up, and a record at each of 100 steps, to a unit of each kind. The first argument says how
! they are opened. In each incarnation a rank dies at the step that the next argument gives: at an odd one, rank 1.
! `closed` appends, and has them open only while it writes. `anew` writes each from its start at every step.
! With HOLD_AT, rank 0 waits at that step of the first incarnation, to be killed.
program units
  use halyard
  implicit none
  integer :: rank, incarnation, stat, done, step, last, held, each, text, stream, records, bytes
  integer, target :: state = 0
  character(20) :: way, word
  type(halyard_checkpoint) :: checkpoint

  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  call get_command_argument(1, way)
  call get_command_argument(2 + incarnation, word)
  last = 1000
  if (word /= '') read (word, *) last
  call get_environment_variable('HOLD_AT', word)
  held = 1000
  if (word /= '' .and. incarnation == 0 .and. rank == 0) read (word, *) held
  text = 21
  if (rank == 0 .and. way == 'declared') then
    call halyard_file_open(text, 'text')
    call halyard_file_open(newunit=stream, file='stream', access='stream', form='formatted')
    call halyard_file_open(newunit=records, file='records', form='unformatted')
    call halyard_file_open(newunit=bytes, file='bytes', access='stream')
  else if (rank == 0 .and. .not. is_brief()) then
    call open_all(way)
  end if
  if (rank == 0 .and. (way == 'declared' .or. incarnation == 0)) call write_all(-1, 1 + 50 * incarnation)

  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=10)
  call halyard_checkpoint_add(checkpoint, 'state', state)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done, 100
      call halyard_checkpoint_step(checkpoint, step, stat)
      if (stat == HALYARD_OK) call halyard_checkpoint_wait(checkpoint, stat)
      if (step == last .and. rank == mod(last, 2)) call kill(getpid(), 9)
      if (step == held) then
        print '(a)', 'holding'
        flush (6)
        call sleep(600)
      end if
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
      if (rank == 0 .and. step < 100) call write_all(step, merge(40000, 3, mod(step, 7) == 0))
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  if (rank == 0 .and. .not. is_brief()) close (stream)
  if (rank == 0 .and. .not. is_brief()) close (records)
  if (rank == 0 .and. way == 'declared') call halyard_file_close(bytes)
  call halyard_finalize()

contains

  logical function is_brief()
    is_brief = way == 'closed' .or. way == 'anew'
  end function

  subroutine open_all(position)
    character(*), intent(in) :: position
    open (text, file='text', position=position)
    open (newunit=stream, file='stream', access='stream', form='formatted', position=position)
    open (newunit=records, file='records', form='unformatted', position=position)
    open (newunit=bytes, file='bytes', access='stream', position=position)
  end subroutine

  subroutine write_all(number, length)
    integer, intent(in) :: number, length
    integer :: size
    if (is_brief()) call open_all(merge('append', 'rewind', way == 'closed'))
    write (text, *) number, repeat('.', length)
    write (stream, '(i0, a)') number, repeat('.', length)
    write (records) (number + each, each=1, length)
    write (bytes) (number + each, each=1, length)
    if (.not. is_brief()) then  ! the runtime remembers the size, and that a line is open
      size = 0
      if (way /= 'append') inquire (bytes, size=size)
      write (bytes) size
      if (mod(number, 20) == 19 .or. number < 0) write (stream, '(a)', advance='no') '+'
      if (mod(number, 20) == 19 .or. number < 0) write (text, '(a)', advance='no') '+'
      return
    end if
    close (text)
    close (stream)
    close (records)
    close (bytes)
  end subroutine
end program
