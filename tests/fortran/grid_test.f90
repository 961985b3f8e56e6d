! The grid object from Fortran, on six ranks.
program grid_test
  use, intrinsic :: iso_fortran_env, only: int8, int64, real64
  use halyard
  implicit none
  integer :: rank, stat

  call halyard_init()
  call halyard_rank(rank)
  call arrays_of_every_kind_are_filled()
  call time_levels_rotate_and_regions_overlap()
  call the_programs_own_decomposition_is_kept()
  call a_field_and_an_edge_are_rounded()
  call mistakes_are_refused()
  call halyard_finalize()

contains

  subroutine expect(condition, behaviour)
    logical, intent(in) :: condition
    character(*), intent(in) :: behaviour
    if (.not. condition) error stop 'not so: '//behaviour//'; '//halyard_message(1)
  end subroutine

  subroutine expect_refusal(status, words)
    integer, intent(in) :: status
    character(*), intent(in) :: words
    call expect(stat == status .and. index(halyard_message(stat), words) > 0, 'a refusal says "'//words//'"')
  end subroutine

  ! The value of the periodic 9 x 8 grid's cell that has these indices in `block`.
  elemental integer function value_at(block, i, j)
    type(halyard_block), intent(in) :: block
    integer, intent(in) :: i, j
    value_at = int(10 * modulo(block%first(1) + i - 2, 9_int64) + modulo(block%first(2) + j - 2, 8_int64)) + 1
  end function

  subroutine a_field_and_an_edge_are_rounded()
    real, parameter :: exact(3) = [7.0, 2.4, -0.6], rounded(3) = [7.0, 2.0, -1.0]
    type(halyard_grid) :: grid
    type(halyard_halo) :: halo
    real, target :: u(3, 0:2)
    integer :: field

    call halyard_grid_create(HALYARD_WORLD, [3_int64, 6_int64], grid, periodic=[.false., .true.], blocks=[1, 6])
    u = spread(exact, 2, 3)
    call halyard_grid_add_field(grid, u, [0, 1], field=field)
    call halyard_grid_round_field(grid, field, 16, stat)
    call expect_refusal(HALYARD_INVALID_ARGUMENT, '16 bits')
    call halyard_grid_round_field(grid, field, 3)
    call halyard_grid_commit(grid)
    call halyard_grid_exchange(grid)
    call expect(all(u(:, 0) == rounded .and. u(:, 1) == exact), 'only the ghost cells are rounded')
    call halyard_grid_destroy(grid)

    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(rank, 0, 0, 12, 12)], halo, types=[HALYARD_STRIP_FLOAT], bits=[3])
    call halyard_halo_pack(halo, 1, exact)
    call halyard_halo_start(halo)
    call halyard_halo_wait(halo)
    call halyard_halo_unpack(halo, 1, u(:, 1))
    call expect(all(u(:, 1) == rounded), 'a strip is rounded')
    call halyard_halo_destroy(halo)
  end subroutine

  subroutine arrays_of_every_kind_are_filled()
    type(halyard_grid) :: grid
    type(halyard_block) :: block
    complex(real64), allocatable, target :: wave(:, :)
    real, allocatable, target :: velocity(:, :, :), padded(:, :), levels(:, :, :)
    integer(int8), allocatable, target :: mask(:, :)
    integer :: nx, ny, i, j, last
    logical :: owned, beside_x, beside_y, due

    call halyard_grid_create(HALYARD_WORLD, [9_int64, 8_int64], grid, periodic=[.true., .true.], min_block_cells=2)
    call halyard_grid_block(grid, block)
    nx = int(block%cells(1)); ny = int(block%cells(2))
    allocate (wave(0:nx + 1, 0:ny + 1), velocity(3, -1:nx + 2, 0:ny + 1), padded(-4:nx + 3, -2:ny + 5), &
              levels(2, 0:nx + 1, 0:ny + 1), mask(-1:nx, 1:ny + 1))
    wave = 0; velocity = 0; padded = 0; levels = 0; mask = 0
    do concurrent(i=1:nx, j=1:ny)
      wave(i, j) = cmplx(value_at(block, i, j), -value_at(block, i, j), real64)
      velocity(:, i, j) = value_at(block, i, j) * [1, 2, 3]
      padded(i, j) = value_at(block, i, j)
      levels(:, i, j) = value_at(block, i, j)
      mask(i, j) = int(value_at(block, i, j), int8)
    end do
    call halyard_grid_add_field(grid, wave, 1, fill=HALYARD_FILL_CORNERS)
    call halyard_grid_add_field(grid, velocity, [2, 1], name='velocity')
    call halyard_grid_add_field(grid, padded, 1, lower_bounds=lbound(padded))
    call halyard_grid_add_field(grid, levels(2, :, :), 1)
    call halyard_grid_add_field(grid, mask, reshape([2, 0, 0, 1], [2, 2]), field=last)
    call expect(last == 5, 'fields count from 1')
    call halyard_grid_commit(grid)
    call halyard_grid_exchange(grid)

    do j = -2, ny + 5
      do i = -4, nx + 3
        beside_x = j >= 1 .and. j <= ny
        beside_y = i >= 1 .and. i <= nx
        owned = beside_x .and. beside_y
        due = (beside_x .or. beside_y) .and. min(i, j) >= 0 .and. i <= nx + 1 .and. j <= ny + 1
        call expect(padded(i, j) == merge(value_at(block, i, j), 0, due), 'padding is left alone')
        if (j < 0 .or. j > ny + 1 .or. i < -1 .or. i > nx + 2) cycle
        call expect(all(velocity(:, i, j) == merge(value_at(block, i, j), 0, beside_x .or. beside_y) * [1, 2, 3]), &
                    'each axis has its width, and each cell its components')
        if (i <= nx .and. j >= 1) call expect(mask(i, j) == merge(value_at(block, i, j), 0, beside_x .or. beside_y), &
                                              'each side has its width')
        if (i < 0 .or. i > nx + 1) cycle
        call expect(wave(i, j) == cmplx(value_at(block, i, j), -value_at(block, i, j)), 'corners are filled')
        call expect(all(levels(:, i, j) == merge(value_at(block, i, j), 0, [owned, due])), 'only a section is filled')
      end do
    end do
    call halyard_grid_destroy(grid)
  end subroutine

  ! Each step moves every value one cell up a ring.
  subroutine time_levels_rotate_and_regions_overlap()
    type(halyard_grid) :: grid
    type(halyard_block) :: block
    type(halyard_box) :: interior
    type(halyard_box), allocatable :: boundary(:)
    real(real64), allocatable, target :: u(:, :), unused(:)
    integer :: step, now, n, i, none(0)
    logical :: done

    call halyard_grid_create(HALYARD_WORLD, [40], grid, periodic=[.true.])
    call halyard_grid_block(grid, block)
    n = int(block%cells(1))
    allocate (u(0:n + 1, 0:1), unused(-1:n + 2), source=-1.0_real64)
    u(1:n, 0) = [(block%first(1) + i - 2, i=1, n)]
    unused(1:n) = 0
    call halyard_grid_add_field(grid, unused, 2)
    call halyard_grid_add_field(grid, u(:, 0), 1)
    call halyard_grid_commit(grid)
    call halyard_grid_vector_regions(grid, n, interior, boundary)
    call expect(interior%last(1) < interior%first(1) .and. size(boundary) == 1, 'a short row is not cut')
    call halyard_grid_regions(grid, interior, boundary, fields=[2])
    call expect(interior%first(1) == 2 .and. interior%last(1) == n - 1 .and. size(boundary) == 2, 'boxes are inclusive')

    do step = 0, 19
      now = modulo(step, 2)
      call halyard_grid_bind(grid, 2, u(:, now))
      call halyard_grid_start(grid, [2])
      u(interior%first(1):interior%last(1), 1 - now) = u(interior%first(1) - 1:interior%last(1) - 1, now)
      call halyard_grid_test(grid, done)
      if (.not. done) call halyard_grid_wait(grid)
      do i = 1, size(boundary)
        u(boundary(i)%first(1), 1 - now) = u(boundary(i)%first(1) - 1, now)
      end do
    end do
    call expect(all(u(1:n, 0) == [(modulo(block%first(1) + i - 22, 40_int64), i=1, n)]), 'the values have moved')
    call halyard_grid_exchange(grid, none)
    call expect(unused(0) == -1 .and. unused(n + 1) == -1, 'a field that is not listed is not exchanged')
    call halyard_grid_destroy(grid)
  end subroutine

  subroutine the_programs_own_decomposition_is_kept()
    type(halyard_grid) :: grid
    type(halyard_block) :: block
    call halyard_grid_create(HALYARD_WORLD, [10, 7], grid, blocks=[3, 2], block_cells=[2, 5, 3, 1, 6], &
                             placement=HALYARD_PLACE_FIRST_FASTEST, members=[5, 4, 3, 2, 1, 0])
    call halyard_grid_block(grid, block, member=1)
    call expect(all(block%place == [1, 1, 0]) .and. all(block%first == [3, 2, 1]) .and. all(block%last == [7, 7, 1]), &
                'a block is where the program put it')
    call expect(all(block%neighbour(:, 1) == [2, 0]) .and. all(block%neighbour(:, 2) == [4, HALYARD_NO_MEMBER]), &
                'its neighbours are named')
    call halyard_grid_destroy(grid)

    call halyard_grid_create(HALYARD_WORLD, [60], grid, costs=[halyard_cost([1, 1, 1], [10, 1, 1], 7.0)])
    call halyard_grid_block(grid, block, member=5)
    call expect(block%cells(1) >= 20 .and. block%cells(1) <= 21, 'a block of cheap cells is long')
    call halyard_grid_block(grid, block, member=0)
    call expect(block%cells(1) == 3, 'a block of dear cells is short')
    call halyard_grid_destroy(grid)
  end subroutine

  subroutine mistakes_are_refused()
    type(halyard_grid) :: grid, never_made
    type(halyard_group) :: no_group
    real, target :: u(0:5, 0:4), short(0:5, 0:3), long(0:6, 0:4)
    real(real64), target :: doubles(0:5, 0:4)
    call halyard_grid_create(no_group, [24, 3], grid, stat=stat)
    call expect_refusal(HALYARD_INVALID_ARGUMENT, 'never made')
    call halyard_grid_create(HALYARD_WORLD, [24.0, 3.0], grid, stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'cells must be integers')
    call halyard_grid_create(HALYARD_WORLD, [24, 3], grid, periodic=[.true.], stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'one element for each axis')
    call halyard_grid_create(HALYARD_WORLD, [24, 3], grid, blocks=[6, 1], block_cells=[4, 4, 4, 4, 4, 4], stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'sum(blocks)')
    call halyard_grid_add_field(never_made, u, 1, stat=stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'a grid that was never made is refused')

    call halyard_grid_create(HALYARD_WORLD, [24, 3], grid, blocks=[6, 1])
    call halyard_grid_add_field(grid, short, 1, name='short', stat=stat)
    call expect_refusal(HALYARD_INVALID_ARGUMENT, "field 'short' is 4 long along the second axis, and needs 5")
    call halyard_grid_add_field(grid, long, 1, stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'give lower_bounds')
    call halyard_grid_add_field(grid, long, 1, lower_bounds=[1, 0], stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'cannot hold the cells from 0 to 5')
    call halyard_grid_add_field(grid, u(:, 1), 1, stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'rank 1')
    call halyard_grid_add_field(grid, u(5:0:-1, :), 1, stat=stat)
    call expect_refusal(HALYARD_INVALID_ARGUMENT, 'runs backwards')
    call halyard_grid_add_field(grid, u, [1, 1, 1], stat=stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'ghost must be')

    if (rank == 4) call halyard_grid_add_field(grid, doubles, 1, name='u')
    if (rank /= 4) call halyard_grid_add_field(grid, u, 1, name='u')
    call halyard_grid_bind(grid, 1, long, stat)
    call expect_refusal(HALYARD_BAD_ARRAY, 'type, shape and strides')
    call halyard_grid_bind(grid, 0, u, stat)
    call expect_refusal(HALYARD_INVALID_ARGUMENT, 'count from 1')
    call halyard_grid_commit(grid, stat)
    call expect_refusal(HALYARD_MISMATCH, "the type of field 'u' is float at member 0, but double at member 4")
    call halyard_grid_destroy(grid)
  end subroutine
end program
