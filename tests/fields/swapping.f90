! Two levels that swap by their pointers, in padded arrays. Its arguments are a folder and the number of steps. It checks the
! calls that move a whole field, and prints the step that it went on from and a checksum.
program swapping
  use, intrinsic :: iso_fortran_env, only: int64
  use halyard
  implicit none
  integer, parameter :: cells(2) = [13, 10], probe(2) = [9, 4]
  real(8), allocatable, target :: a(:, :), b(:, :), trace(:)
  real(8), pointer :: now(:, :), next(:, :), other(:, :)
  real(8), target :: time
  real(8), allocatable :: whole(:, :)
  complex(8) :: parts(cells(1), cells(2))
  real(8) :: heard
  character(300) :: folder, word
  integer :: rank, ranks, nx, ny, steps, step, first, stat, i, j, at(2)
  logical :: listens
  type(halyard_grid) :: grid
  type(halyard_block) :: block
  type(halyard_checkpoint) :: checkpoint

  call get_command_argument(1, folder)
  call get_command_argument(2, word)
  read (word, *) steps
  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_size(ranks)
  call halyard_grid_create(HALYARD_WORLD, cells, grid, periodic=[.true., .false.])
  call halyard_grid_block(grid, block)
  nx = int(block%cells(1)); ny = int(block%cells(2))
  allocate (a(-1:nx + 4, 0:ny + 1), b(-1:nx + 4, 0:ny + 1), source=-7.0_8)
  now => a; next => b
  now(0:nx + 1, :) = 0; next(0:nx + 1, :) = 0
  call halyard_grid_add_field(grid, a, ghost=1, name='u', lower_bounds=lbound(a))
  call halyard_grid_commit(grid)

  allocate (whole(0, 0))
  if (rank == ranks - 1) whole = reshape([(sin(1.0_8 * i), i=1, product(cells))], cells)
  call halyard_grid_scatter(grid, 1, whole, ranks - 1)
  call halyard_grid_write_npy(grid, 1, trim(folder)//'/start.npy')
  now(1:nx, 1:ny) = 0
  call halyard_grid_read_npy(grid, 1, trim(folder)//'/start.npy')
  do j = 1, ny
    do i = 1, nx
      if (abs(now(i, j) - sin(1.0_8 * (block%first(1) + i - 1 + cells(1) * (block%first(2) + j - 2)))) > 1e-12) error stop 'a cell'
    end do
  end do
  call halyard_grid_read_npy(grid, 1, trim(folder)//'/absent.npy', stat)
  if (stat /= HALYARD_NO_RESOURCES) error stop 'an absent file'
  parts = (5, 5)
  associate (imaginary => parts(cells(1):1:-1, :)%im)
    call halyard_grid_gather(grid, 1, imaginary, ranks - 1)
  end associate
  if (rank == ranks - 1) then
    if (any(abs(parts - cmplx(5, whole(cells(1):1:-1, :), 8)) > 0)) error stop 'a section'
  end if
  call halyard_grid_exchange(grid)

  at = int(probe - block%first(:2)) + 1
  listens = all(at >= 1 .and. at <= [nx, ny])
  allocate (trace(merge(40, 0, listens)), source=0.0_8)
  time = 0
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, directory=trim(folder)//'/saved', interval_steps=3)
  call halyard_checkpoint_add_pointer(checkpoint, 'now', now)
  call halyard_checkpoint_add_pointer(checkpoint, 'next', next)
  call halyard_checkpoint_add(checkpoint, 'time', time)
  call halyard_checkpoint_add(checkpoint, 'trace', trace)
  call halyard_checkpoint_mark_field(checkpoint, 'now', grid, 1)
  call halyard_checkpoint_mark_field(checkpoint, 'next', grid, 1)
  call halyard_checkpoint_mark_alike(checkpoint, 'time')
  call halyard_checkpoint_mark_cells(checkpoint, 'trace', grid, pack([halyard_box([probe, 1], [probe, 1])], listens), 8, 40)
  stat = HALYARD_OK
  do while (halyard_checkpoint_loop(checkpoint, stat, first))
    do step = first, steps - 1
      call halyard_checkpoint_step(checkpoint, step)
      next(1:nx, 1:ny) = 0.3_8 * (now(0:nx - 1, 1:ny) + now(1:nx, 2:ny + 1) + next(1:nx, 1:ny)) + time
      time = time + 0.01_8
      other => now; now => next; next => other
      call halyard_grid_bind(grid, 1, now)
      call halyard_grid_exchange(grid)
      if (listens) trace(step + 1) = now(at(1), at(2))
    end do
    if (any(abs([a(-1, :), b(nx + 2:, :)] + 7) > 0)) error stop 'the padding'
    heard = sum(trace)
    call halyard_allreduce(HALYARD_WORLD, heard, HALYARD_SUM)
    call halyard_grid_gather(grid, 1, whole, ranks - 1)
    if (rank == ranks - 1) print '(a, i0, a, z0)', 'from ', first, ' checksum ', iparity(transfer([whole, heard], [0_int64]))
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)

  whole = transpose(whole)
  call halyard_grid_scatter(grid, 1, whole, ranks - 1, stat)
  if (stat == HALYARD_OK .or. (rank == ranks - 1 .neqv. stat == HALYARD_BAD_ARRAY)) error stop 'another shape'
  call halyard_finalize(stat)
  deallocate (a, b, trace, whole)
end program
