! Two complex numbers are not summed with four reals.
program summed_types_test
  use expectations
  use halyard
  implicit none
  complex :: pairs(2) = (1, 2)
  real :: reals(4) = 1
  integer :: rank, stat

  call halyard_init()
  call halyard_rank(rank)
  if (rank == 0) call halyard_allreduce(HALYARD_WORLD, pairs, HALYARD_SUM, stat)
  if (rank == 1) call halyard_allreduce(HALYARD_WORLD, reals, HALYARD_SUM, stat)
  call expect(stat == HALYARD_MISMATCH, 'the types are compared')
  call halyard_finalize(stat)
  call stop_if_any_failed()
end program
