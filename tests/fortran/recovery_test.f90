! The first rank 1 is killed as it comes to make the halo object, by a library that is preloaded.
program recovery_test
  use halyard
  implicit none
  type(halyard_halo) :: halo
  real, pointer :: shared(:)
  integer :: rank, incarnation, stat

  call halyard_init(set_up_despite_failure=.true.)
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  call halyard_halo_create(HALYARD_WORLD, [halyard_edge(rank, 1, 1, 8, 8)], halo)
  call halyard_alloc(shared, 2)

  if (incarnation == 0) then
    call halyard_barrier(HALYARD_WORLD, stat)
    if (stat /= HALYARD_PEER_FAILED .or. halyard_failed_rank() < 0) error stop 'WRONG: the failure is not reported'
    call halyard_put(shared, [1.0], rank, stat)
    if (stat /= HALYARD_BAD_ARRAY .or. halyard_failed_rank() /= -1) error stop 'WRONG: a bad array is blamed on a rank'
    call halyard_barrier(HALYARD_WORLD, stat)
    if (halyard_failed_rank() < 0) error stop 'WRONG: a bad array hides a later failure'
  end if

  call halyard_recover(HALYARD_WORLD)
  call halyard_barrier(HALYARD_WORLD)
  call halyard_halo_start(halo)
  call halyard_halo_wait(halo)
  call halyard_finalize()
end program
