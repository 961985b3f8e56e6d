! Values are moved and never converted, so members whose types or kinds differ must be refused, even when their
! sizes in bytes agree. A group that was never made must not pass for the world.
program types_test
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  use expectations
  use halyard
  implicit none
  integer :: rank, ranks, left, right, stat

  call halyard_init()
  call halyard_rank(rank)
  call halyard_size(ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)

  call unpacking_needs_the_type_that_was_packed()
  call collectives_need_one_type()
  call a_refused_collective_shifts_no_later_one()
  call a_refused_halo_object_shifts_no_later_one()
  call a_refused_exchange_shifts_no_later_one()
  call a_group_that_was_never_made_is_refused()
  call halyard_finalize()
  call stop_if_any_failed()

contains

  ! Each member packs and unpacks one type, so only the neighbour's strip can show that it has another.
  subroutine unpacking_needs_the_type_that_was_packed()
    type(halyard_halo) :: halo
    real(real64) :: doubles(2)
    real(real32) :: singles(4)
    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(left, 1, 2, 16, 16), halyard_edge(right, 2, 1, 16, 16)], halo)
    doubles = rank + 1
    singles = -1
    if (rank == 0) then
      call halyard_halo_pack(halo, 1, singles)
      call halyard_halo_pack(halo, 2, singles)
    else
      call halyard_halo_pack(halo, 1, doubles)
      call halyard_halo_pack(halo, 2, doubles)
    end if
    call halyard_halo_start(halo)
    call halyard_halo_wait(halo)

    if (rank == 0) then
      call halyard_halo_unpack(halo, 1, singles, stat)
      call expect(stat == HALYARD_BAD_ARRAY .and. all(singles == -1), 'unpacking to another kind is refused')
    else
      call halyard_halo_unpack(halo, 1, doubles, stat)
      if (left == 0) call expect(stat == HALYARD_BAD_ARRAY, 'unpacking from another kind is refused')
      if (left /= 0) call expect(stat == HALYARD_OK .and. all(doubles == left + 1), 'the same kind is unpacked')
    end if
    call halyard_halo_destroy(halo)
  end subroutine

  subroutine collectives_need_one_type()
    real(real32) :: singles(2)
    real(real64) :: double
    singles = 3
    double = 5
    if (rank == 0) call halyard_broadcast(HALYARD_WORLD, double, 0, stat)
    if (rank /= 0) call halyard_broadcast(HALYARD_WORLD, singles, 0, stat)
    call expect(stat == HALYARD_BAD_ARRAY .and. all(singles == 3), 'a broadcast between kinds fails at every member')
    call halyard_barrier(HALYARD_WORLD, stat)
    call expect(stat == HALYARD_MISMATCH, 'and breaks the group')
    call begin_another_job()
  end subroutine

  subroutine a_refused_collective_shifts_no_later_one()
    integer :: all(ranks)
    call halyard_allgather(HALYARD_WORLD, rank, all(:ranks - merge(1, 0, rank == 0)), stat=stat)
    call expect(stat /= 0, 'a gather that one member refuses fails at every member')
    call halyard_allgather(HALYARD_WORLD, rank, all, stat=stat)
    call expect(stat == HALYARD_MISMATCH, 'the next does not pass for it')
    call begin_another_job()
  end subroutine

  subroutine a_refused_halo_object_shifts_no_later_one()
    type(halyard_halo) :: halo
    type(halyard_group) :: never_made
    type(halyard_edge) :: edges(1)
    integer :: way
    edges = halyard_edge(rank, 1, 1, 8, 8)
    do way = 1, 2
      if (rank == 0 .and. way == 1) call halyard_halo_create(never_made, edges, halo, stat)
      if (rank == 0 .and. way == 2) call halyard_halo_create(HALYARD_WORLD, edges, halo, stat, types=[0, 0])
      call halyard_halo_create(HALYARD_WORLD, edges, halo, stat)
      call expect(stat == HALYARD_MISMATCH, 'the next halo object does not pass for a refused one')
      call begin_another_job()
    end do
  end subroutine

  subroutine a_refused_exchange_shifts_no_later_one()
    type(halyard_grid) :: grid
    integer, target :: cells(0:2)
    call halyard_grid_create(HALYARD_WORLD, [ranks], grid, periodic=[.true.])
    call halyard_grid_add_field(grid, cells, 1)
    call halyard_grid_commit(grid)
    cells = [0, 1, 0]
    if (rank == 0) call halyard_grid_exchange(grid, [0], stat)
    if (rank == 0) cells = 2
    call halyard_grid_exchange(grid, stat=stat)
    call expect(stat == HALYARD_MISMATCH, 'the next step does not pass for it')
    call halyard_grid_destroy(grid)
  end subroutine

  subroutine a_group_that_was_never_made_is_refused()
    type(halyard_group) :: group
    type(halyard_halo) :: halo
    integer(int64), pointer :: signal(:)
    integer :: number
    call halyard_alloc(signal, 1)
    call halyard_barrier(group, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'a barrier on it is refused')
    call expect(index(halyard_message(stat), 'never') > 0, 'the message says why')
    number = 1
    call halyard_allreduce(group, number, HALYARD_SUM, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT .and. number == 1, 'a reduction on it is refused')
    call halyard_group_size(group, number, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'it has no size')
    call halyard_wait(signal(1), HALYARD_EQ, 0_int64, group=group, stat=stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'a wait on it is refused')
    call halyard_halo_create(group, [halyard_edge(rank, 1, 1, 8, 8)], halo, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'a halo object on it is refused')

    call halyard_group_create([ranks], 0, group, stat)
    call halyard_barrier(group, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'a group that could not be made is refused')
  end subroutine
end program
