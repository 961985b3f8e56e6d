! A difference between the members' arrays, in type, kind or size, is HALYARD_BAD_ARRAY at each.
program summed_types_test
  use expectations
  use halyard
  implicit none
  complex :: pairs(2) = (1, 2)
  real :: reals(4) = 1
  real(8) :: doubles(4) = 1
  type(halyard_group) :: group
  integer :: rank, way, stat

  call halyard_init()
  call halyard_rank(rank)
  do way = 1, 6
    call halyard_group_create([0, 1], way, group)
    if (way == 1 .and. rank == 0) call halyard_allreduce(group, pairs, HALYARD_SUM, stat)
    if (way == 2 .and. rank == 0) call halyard_allreduce(group, doubles, HALYARD_SUM, stat)
    if (way <= 2 .and. rank == 1) call halyard_allreduce(group, reals, HALYARD_SUM, stat)
    if (way == 3) call halyard_allreduce(group, reals(:1 + rank), HALYARD_SUM, stat)
    if (way == 4) call halyard_broadcast(group, reals(:1 + rank), 0, stat)
    if (way == 5) call halyard_allgather(group, spread(1.0, 1, 1 + rank), reals(:2 + 2 * rank), stat)
    if (way <= 5) call expect(stat == HALYARD_BAD_ARRAY, 'the arrays are compared')
  end do
  call halyard_broadcast(group, reals, rank, stat)
  call expect(stat == HALYARD_MISMATCH, 'another root is no fault of the array')
  call halyard_finalize(stat)
  call stop_if_any_failed()
end program
