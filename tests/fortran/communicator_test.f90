! The even and the odd processes of an MPI job each become a Halyard job, with their ranks in reverse order.
program communicator_test
  use halyard
  use mpi_f08
  implicit none
  type(MPI_Comm) :: half
  integer :: world_rank, half_rank, half_size, rank, ranks, total, expected, stat

  call halyard_init(communicator=MPI_COMM_WORLD%MPI_VAL, stat=stat)
  if (stat /= HALYARD_LAUNCH_FAILED) error stop 'a communicator was accepted before MPI_Init'

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, world_rank)
  call MPI_Comm_split(MPI_COMM_WORLD, modulo(world_rank, 2), -world_rank, half)
  call MPI_Comm_rank(half, half_rank)
  call MPI_Comm_size(half, half_size)

  call halyard_init(communicator=half%MPI_VAL)
  call halyard_rank(rank)
  call halyard_size(ranks)
  if (rank /= half_rank .or. ranks /= half_size) error stop 'the ranks are not those of the communicator'
  total = world_rank
  call halyard_allreduce(HALYARD_WORLD, total, HALYARD_SUM)
  call MPI_Allreduce(world_rank, expected, 1, MPI_INTEGER, MPI_SUM, half)
  if (total /= expected) error stop 'the job is not the processes of the communicator'
  call halyard_finalize()
  call MPI_Finalize()
end program
