! Rank 1 is killed in the first incarnation. The others rejoin, and keep their private memory.
program recovery_test
  use halyard
  implicit none
  real, pointer :: shared(:)
  integer :: rank, incarnation, survivors, stat

  call halyard_init_resilient(will_rejoin=.true.)
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  survivors = 0

  if (incarnation == 0) then
    survivors = 1
    call halyard_alloc(shared, 2)
    call halyard_barrier(HALYARD_WORLD, stat)
    if (rank == 1) call kill(getpid(), 9)
    call halyard_barrier(HALYARD_WORLD, stat)
    if (stat /= HALYARD_PEER_FAILED .or. halyard_failed_rank() < 0) error stop 'WRONG: the failure is not reported'
    call halyard_put(shared, [1.0], rank, stat)
    if (stat /= HALYARD_BAD_ARRAY .or. halyard_failed_rank() /= -1) error stop 'WRONG: a bad array is blamed on a rank'
    call halyard_barrier(HALYARD_WORLD, stat)
    if (halyard_failed_rank() < 0) error stop 'WRONG: a bad array hides a later failure'
    call halyard_rejoin()
  end if

  call halyard_allreduce(HALYARD_WORLD, survivors, HALYARD_SUM)
  if (survivors /= 2) error stop 'WRONG: a survivor was started again'
  call halyard_finalize()
end program
