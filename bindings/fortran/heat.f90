! Heat spreads through a periodic 3-D box, of which each rank holds a cube.
!
!   halyard run -n 8 -- ./heat
!
! It starts as one Fourier mode, which only fades, at a known rate. So each rank can check every cell.
program heat
  use, intrinsic :: iso_fortran_env, only: real64
  use halyard
  implicit none
  integer, parameter :: n = 16, steps = 100, strip_bytes = 8 * n * n
  real(real64), parameter :: rate = 0.1_real64, pi = acos(-1.0_real64)
  real(real64) :: u(0:n + 1, 0:n + 1, 0:n + 1), mode(n, n, n), wavenumber(3), fading, error
  integer, allocatable :: members(:, :, :)
  integer :: rank, grid(3), place(3), next(3), axis, side, step, i, j, k
  type(halyard_edge) :: edges(6)
  type(halyard_halo) :: halo

  call halyard_init()
  call halyard_rank(rank)
  grid = 0
  call halyard_grid_propose(HALYARD_WORLD, grid, members)
  place = findloc(members, rank) - 1

  ! A strip that leaves by side s arrives from side 7 - s.
  do side = 1, 6
    axis = min(side, 7 - side)
    next = place
    next(axis) = modulo(place(axis) + merge(-1, 1, side <= 3), grid(axis))
    edges(side) = halyard_edge(members(next(1) + 1, next(2) + 1, next(3) + 1), side, 7 - side, strip_bytes, strip_bytes)
  end do
  call halyard_halo_create(HALYARD_WORLD, edges, halo)
  deallocate (members)

  wavenumber = 2 * pi / (n * grid)
  do concurrent(i=1:n, j=1:n, k=1:n)
    mode(i, j, k) = product(sin(wavenumber * (n * place + [i, j, k]) + 1))
  end do
  u(1:n, 1:n, 1:n) = mode

  do step = 1, steps
    call halyard_halo_pack(halo, 1, u(1, 1:n, 1:n))
    call halyard_halo_pack(halo, 2, u(1:n, 1, 1:n))
    call halyard_halo_pack(halo, 3, u(1:n, 1:n, 1))
    call halyard_halo_pack(halo, 4, u(1:n, 1:n, n))
    call halyard_halo_pack(halo, 5, u(1:n, n, 1:n))
    call halyard_halo_pack(halo, 6, u(n, 1:n, 1:n))
    call halyard_halo_start(halo)
    ! Work that needs no strip would go here.
    call halyard_halo_wait(halo)
    call halyard_halo_unpack(halo, 1, u(0, 1:n, 1:n))
    call halyard_halo_unpack(halo, 2, u(1:n, 0, 1:n))
    call halyard_halo_unpack(halo, 3, u(1:n, 1:n, 0))
    call halyard_halo_unpack(halo, 4, u(1:n, 1:n, n + 1))
    call halyard_halo_unpack(halo, 5, u(1:n, n + 1, 1:n))
    call halyard_halo_unpack(halo, 6, u(n + 1, 1:n, 1:n))

    u(1:n, 1:n, 1:n) = (1 - 6 * rate) * u(1:n, 1:n, 1:n) + rate * ( &
                       u(0:n - 1, 1:n, 1:n) + u(2:n + 1, 1:n, 1:n) + &
                       u(1:n, 0:n - 1, 1:n) + u(1:n, 2:n + 1, 1:n) + &
                       u(1:n, 1:n, 0:n - 1) + u(1:n, 1:n, 2:n + 1))
  end do

  fading = (1 - 2 * rate * sum(1 - cos(wavenumber)))**steps
  error = maxval(abs(u(1:n, 1:n, 1:n) - fading * mode))
  call halyard_allreduce(HALYARD_WORLD, error, HALYARD_MAX)
  if (rank == 0) print '(a, 2(i0, "x"), i0, a, es8.1)', 'heat on ', grid, ' ranks: the largest error is', error

  call halyard_halo_destroy(halo)
  call halyard_finalize()
  if (.not. error < 1e-12_real64) stop 1
end program
