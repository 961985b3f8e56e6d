! Times the pause of a save beside 4,000 units. The argument is `plain` or `declared`. Under OpenMP there are other threads.
program many_files
  use halyard
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  integer :: units(4000), each, step, stat
  integer, target :: state = 0
  integer(int64) :: start, finish, rate
  character(20) :: way, name
  type(halyard_checkpoint) :: checkpoint

  call get_command_argument(1, way)
  call halyard_init()
  !$omp parallel
  state = 0
  !$omp end parallel
  do each = 1, size(units)
    write (name, '(a, i0)') 'trace-', each
    if (way == 'declared') call halyard_file_open(newunit=units(each), file=name)
    if (way /= 'declared') open (newunit=units(each), file=name)
  end do
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call halyard_checkpoint_add(checkpoint, 'state', state)
  call halyard_checkpoint_restore(checkpoint, step, stat)
  do step = 1, 5
    do each = 1, size(units)
      write (units(each), *) step
    end do
    call system_clock(start, rate)
    call halyard_checkpoint_save(checkpoint, step)
    call system_clock(finish)
    write (*, '(a, f6.3)', advance='no') ' pause', real(finish - start)/rate
    call halyard_checkpoint_wait(checkpoint)
    call system_clock(start)
    write (*, '(a, f6.3)') ', then in the background', real(start - finish)/rate
  end do
  call halyard_finalize()
end program
