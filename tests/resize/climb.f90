! As climb.cc. It runs until the file that it is given exists. With a second argument, the ends of x are dear.
program climb
  use, intrinsic :: iso_fortran_env, only: output_unit
  use, intrinsic :: iso_c_binding, only: c_int
  use halyard
  implicit none
  interface
    subroutine usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  real(8), allocatable, target :: u(:, :), fixed(:, :)
  real(8), allocatable :: start(:, :)
  character(300) :: stop_file
  integer :: rank, ranks, nx, ny, step, stat, stops, i, j, dear_cells
  logical :: is_there
  type(halyard_grid) :: grid
  type(halyard_block) :: block
  type(halyard_checkpoint) :: checkpoint

  call get_command_argument(1, stop_file)
  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_size(ranks)
  call halyard_grid_create(HALYARD_WORLD, [900, 120], grid)
  call halyard_grid_block(grid, block)
  nx = int(block%cells(1)); ny = int(block%cells(2))
  dear_cells = count([(abs(block%first(1) + i - 451) > 360, i=1, nx)])
  allocate (u(0:nx + 1, 0:ny + 1), source=0.0_8)
  start = reshape([((1.0_8 * (block%first(1) + i + 900 * (block%first(2) + j)), i=1, nx), j=1, ny)], [nx, ny])
  u(1:nx, 1:ny) = start
  call halyard_grid_add_field(grid, u, ghost=1)
  call halyard_grid_commit(grid)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call halyard_checkpoint_add_grid(checkpoint, grid)
  allocate (fixed, source=u)
  call halyard_checkpoint_add(checkpoint, 'fixed', fixed)
  call halyard_checkpoint_mark_field_alike(checkpoint, 'fixed', grid, 1)
  stat = HALYARD_OK
  do while (halyard_checkpoint_loop(checkpoint, stat, step))
    stops = 0
    do while (stops == 0)
      if (any(abs(u(1:nx, 1:ny) - fixed(1:nx, 1:ny) - step) + abs(fixed(1:nx, 1:ny) - start) > 0)) error stop 'WRONG'
      call halyard_checkpoint_step(checkpoint, step, stat)
      if (stat /= HALYARD_OK) exit
      u(1:nx, 1:ny) = u(1:nx, 1:ny) + 1
      if (command_argument_count() > 1) call usleep(500 * dear_cells)
      inquire (file=trim(stop_file), exist=is_there)
      stops = merge(1, 0, is_there)
      call halyard_allreduce(HALYARD_WORLD, stops, HALYARD_SUM, stat=stat)
      if (stat /= HALYARD_OK) exit
      if (rank == 0) print '(a, i0, a, i0)', 'step ', step, ' of ', ranks
      flush (output_unit)
      step = step + 1
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  print '(i0, a)', rank, ' done'
  call halyard_finalize()
  deallocate (u, start, fixed)
end program
