! The twin of ring.py.
program ring
  use mpi_f08
  use halyard
  implicit none
  integer(8), parameter :: modulus = 1000003
  integer(8), target :: mine(1)
  integer(8) :: theirs(1), factor, total(1)
  integer :: rank, ranks, incarnation, done, step, stat
  type(halyard_checkpoint) :: checkpoint

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call halyard_init_resilient()
  call halyard_incarnation(incarnation)
  factor = merge(31, 0, rank == 0)
  call MPI_Bcast(factor, 1, MPI_INTEGER8, 0, MPI_COMM_WORLD)
  mine = rank + 1
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=10)
  call halyard_checkpoint_add(checkpoint, 'mine', mine)

  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done, 99
      call halyard_checkpoint_step(checkpoint, step, stat)
      if (stat /= HALYARD_OK) exit
      if (rank == ranks - 1 .and. incarnation == 0 .and. step == 55) call stop_half_way()
      call MPI_Sendrecv(mine, 1, MPI_INTEGER8, modulo(rank + 1, ranks), 0, &
                        theirs, 1, MPI_INTEGER8, modulo(rank - 1, ranks), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
      mine = mod(factor * mine + theirs * theirs + step, modulus)
    end do
    if (stat /= HALYARD_OK) cycle
    call MPI_Reduce(mine, total, 1, MPI_INTEGER8, MPI_SUM, 0, MPI_COMM_WORLD)
    if (rank == 0) print '(a, i0, a, i0)', 'total ', total, ' from step ', done
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  call halyard_finalize()
  call MPI_Finalize()

contains

  subroutine stop_half_way()
    character(4096) :: file
    logical :: exists
    print '(a)', 'half way'
    flush (6)
    call get_command_argument(1, file)
    do
      inquire (file=file, exist=exists)
      if (exists) exit
      call sleep(1)
    end do
  end subroutine
end program
