! Heat spreads through a periodic 3-D box, of which each rank holds a block.
!
!   halyard run -n 8 -- ./heat
!
! It starts as one Fourier mode, which only fades, at a known rate. So each rank can check every cell.
program heat
  use, intrinsic :: iso_fortran_env, only: real64
  use halyard
  implicit none
  integer, parameter :: cells(3) = [48, 32, 30], steps = 100
  real(real64), parameter :: rate = 0.1_real64, wavenumber(3) = 2 * acos(-1.0_real64) / cells
  real(real64), allocatable, target :: u(:, :, :)  ! a target, since the grid keeps its address
  real(real64), allocatable :: mode(:, :, :)
  real(real64) :: fading, error
  integer :: rank, nx, ny, nz, step, i, j, k
  type(halyard_grid) :: grid
  type(halyard_block) :: block

  call halyard_init()
  call halyard_rank(rank)
  call halyard_grid_create(HALYARD_WORLD, cells, grid, periodic=[.true., .true., .true.])
  call halyard_grid_block(grid, block)
  nx = int(block%cells(1)); ny = int(block%cells(2)); nz = int(block%cells(3))
  allocate (u(0:nx + 1, 0:ny + 1, 0:nz + 1), mode(nx, ny, nz))
  call halyard_grid_add_field(grid, u, ghost=1, name='temperature')
  call halyard_grid_commit(grid)

  do concurrent(i=1:nx, j=1:ny, k=1:nz)
    mode(i, j, k) = product(sin(wavenumber * (block%first + [i, j, k]) + 1))
  end do
  u(1:nx, 1:ny, 1:nz) = mode

  do step = 1, steps
    call halyard_grid_exchange(grid)
    u(1:nx, 1:ny, 1:nz) = (1 - 6 * rate) * u(1:nx, 1:ny, 1:nz) + rate * ( &
                          u(0:nx - 1, 1:ny, 1:nz) + u(2:nx + 1, 1:ny, 1:nz) + &
                          u(1:nx, 0:ny - 1, 1:nz) + u(1:nx, 2:ny + 1, 1:nz) + &
                          u(1:nx, 1:ny, 0:nz - 1) + u(1:nx, 1:ny, 2:nz + 1))
  end do

  fading = (1 - 2 * rate * sum(1 - cos(wavenumber)))**steps
  error = maxval(abs(u(1:nx, 1:ny, 1:nz) - fading * mode))
  call halyard_allreduce(HALYARD_WORLD, error, HALYARD_MAX)
  if (rank == 0) print '(a, 2(i0, "x"), i0, a, es8.1)', 'heat on ', block%blocks, ' ranks: the largest error is', error

  call halyard_grid_destroy(grid)
  call halyard_finalize()
  deallocate (u, mode)
  if (.not. error < 1e-12_real64) stop 1
end program
