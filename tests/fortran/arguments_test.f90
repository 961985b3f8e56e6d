! Each argument means what it does in Fortran, or is refused. random_program.py covers sections of components.
program arguments_test
  use, intrinsic :: iso_fortran_env, only: int64
  use expectations
  use halyard
  implicit none
  type(halyard_checkpoint) :: checkpoint
  integer :: stat

  call halyard_init()
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call waits_compare_signed_integers()
  call whole_dimensions_after_a_gap_are_no_gaps()
  call absent_arrays_may_be_passed_on()
  call a_checkpoint_refuses_a_component_section()
  call followed_levels_are_checked_at_a_restore()
  call an_array_with_no_storage_is_refused()
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine waits_compare_signed_integers()
    integer(int64), pointer :: word(:)
    integer(int64) :: seen
    call halyard_alloc(word, 1)
    word = -1
    call halyard_wait(word(1), HALYARD_GE, 0_int64, timeout=0.01, stat=stat)
    call expect(stat == HALYARD_TIMED_OUT, '-1 is not at least 0')
    call halyard_wait(word(1), HALYARD_GT, 5_int64, timeout=0.01, seen=seen, stat=stat)
    call expect(stat == HALYARD_TIMED_OUT, '-1 is not above 5')
    call halyard_wait(word(1), HALYARD_LT, 0_int64, timeout=1.0, seen=seen, stat=stat)
    call expect(stat == HALYARD_OK .and. seen == -1, '-1 is below 0')
    word = 3
    call halyard_wait(word(1), HALYARD_GE, -2_int64, timeout=1.0, seen=seen, stat=stat)
    call expect(stat == HALYARD_OK .and. seen == 3, '3 is at least -2')
    call halyard_wait(word(1), HALYARD_LE, -2_int64, timeout=0.01, stat=stat)
    call expect(stat == HALYARD_TIMED_OUT, '3 is not at most -2')
  end subroutine

  subroutine whole_dimensions_after_a_gap_are_no_gaps()
    integer, pointer :: flat(:), deep(:, :, :, :)
    integer :: i, rank
    call halyard_rank(rank)
    call halyard_alloc(flat, 96)
    deep(1:4, 1:4, 1:3, 1:2) => flat
    flat = [(i, i=1, 96)]
    call halyard_put(deep(1:2, :, :, :), deep(3:4, :, :, :), rank)
    call halyard_quiet()
    call expect(all(flat == [(i + merge(2, 0, mod(i - 1, 4) < 2), i=1, 96)]), 'a section with one gap is put')
  end subroutine

  subroutine absent_arrays_may_be_passed_on(plain)
    integer, optional :: plain(:)
    integer, allocatable :: whole(:)
    integer, target :: field(4)
    type(halyard_grid) :: grid
    integer :: rank
    call halyard_rank(rank)
    field = 7
    call halyard_grid_create(HALYARD_WORLD, [8], grid)
    call halyard_grid_add_field(grid, field, 0, lower_bounds=plain)
    call halyard_grid_commit(grid)
    call halyard_grid_exchange(grid, plain)
    if (rank == 0) allocate (whole(8))
    call halyard_grid_gather(grid, 1, whole, 0)
    if (rank == 0) call expect(all(whole == 7), 'only the root needs the whole array')
    if (rank == 0) call halyard_grid_scatter(grid, 1, whole + 1, 0)
    if (rank /= 0) call halyard_grid_scatter(grid, 1, plain, 0)
    call expect(all(field == 8), 'nor do the others in a scatter')
    call halyard_grid_destroy(grid)
  end subroutine

  subroutine followed_levels_are_checked_at_a_restore()
    type(halyard_checkpoint) :: levels
    real(8), pointer, save :: now(:), next(:), spare(:)
    integer :: step
    integer :: rank
    call halyard_rank(rank)
    call halyard_alloc(now, 1)
    call halyard_alloc(next, 1)
    now = 1
    next = 2
    call halyard_checkpoint_create(HALYARD_WORLD, levels, name='levels')
    call halyard_checkpoint_add_pointer(levels, 'now', now)
    call halyard_checkpoint_add_pointer(levels, 'next', next)
    call halyard_checkpoint_restore(levels, step, stat)
    call halyard_checkpoint_save(levels, 1)
    call halyard_checkpoint_wait(levels)
    if (rank == 0) then
      spare => now
      now => next
      next => spare
    end if
    call halyard_checkpoint_restore(levels, step)
    call expect(now(1) == 1 .and. next(1) == 2, 'each level is restored to the array that its pointer now names')
    call halyard_barrier(HALYARD_WORLD)
    next => now
    call halyard_checkpoint_restore(levels, step, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'two levels are not restored into one array')
  end subroutine

  subroutine a_checkpoint_refuses_a_component_section()
    type cell
      real(8) :: p = 0, v = 0
    end type
    type(cell), target, save :: cells(10)
    real(8), pointer :: pressures(:)
    pressures => cells%p
    call halyard_checkpoint_add(checkpoint, 'p', cells%p, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'a component of an array is refused')
    call halyard_checkpoint_add(checkpoint, 'p', pressures, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'a pointer to one is refused')
    call halyard_checkpoint_add_pointer(checkpoint, 'p', pressures, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'and cannot be followed')
    call halyard_checkpoint_add_bytes(checkpoint, 'cells', cells, sizeof(cells), stat)
    call expect(stat == HALYARD_OK, 'the whole array is taken')
  end subroutine

  subroutine an_array_with_no_storage_is_refused()
    real(8), allocatable, target :: freed(:)
    real(8), pointer :: nowhere(:) => null()
    real :: empty(0)
    call halyard_broadcast(HALYARD_WORLD, empty, 0, stat)
    call expect(stat == HALYARD_OK, 'an empty array is taken')
    call halyard_checkpoint_add(checkpoint, 'nowhere', nowhere, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'a null pointer is refused')
    allocate (freed(5))
    deallocate (freed)
    call halyard_broadcast(HALYARD_WORLD, freed, 0, stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'an array that has been freed is refused')
  end subroutine
end program
