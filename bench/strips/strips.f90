! strips.c, in Fortran.
program strips
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use halyard
  implicit none
  integer, parameter :: shifts = 64, warm_up = 20
  real, allocatable :: u(:), old(:), spare(:), ghosts(:, :)
  integer, allocatable :: members(:, :, :)
  integer :: floats, steps, cells, rank, sides(3), there(3), edge, step, first, i
  integer(int64) :: began, ended, ticks
  type(halyard_edge) :: edges(0:5)
  type(halyard_halo) :: halo
  character(20) :: text

  call get_command_argument(1, text)
  read (text, *) floats
  call get_command_argument(2, text)
  read (text, *) steps
  cells = floats + shifts
  u = [0.0, (real(sin(0.2d0 * i + 9 * sin(0.011d0 * i) + 2 * sin(0.037d0 * i))), i=1, cells - 2), 0.0]
  old = u
  allocate (ghosts(floats, 0:5))

  call halyard_init()
  call halyard_rank(rank)
  sides = 0
  call halyard_grid_propose(HALYARD_WORLD, sides, members)
  do edge = 0, 5
    there = findloc(members, rank)
    i = edge / 2 + 1
    there(i) = modulo(there(i) - 2 + 2 * mod(edge, 2), sides(i)) + 1
    edges(edge) = halyard_edge(members(there(1), there(2), there(3)), edge, ieor(edge, 1), 4 * floats, 4 * floats)
  end do
  call halyard_halo_create(HALYARD_WORLD, edges, halo, types=spread(HALYARD_STRIP_FLOAT, 1, 6))

  do step = -warm_up, steps - 1
    if (step == 0) call system_clock(began)
    old(2:cells - 1) = 1.75 * u(2:cells - 1) - old(2:cells - 1) + 0.125 * (u(:cells - 2) + u(3:))
    call move_alloc(u, spare)
    call move_alloc(old, u)
    call move_alloc(spare, old)
    do edge = 0, 5
      first = mod(6 * rank + edge, shifts)
      call halyard_halo_pack(halo, edge + 1, u(first + 1:first + floats))
    end do
    call halyard_halo_start(halo)
    call halyard_halo_wait(halo)
    do edge = 0, 5
      call halyard_halo_unpack(halo, edge + 1, ghosts(:, edge))
    end do
    do edge = 0, 5
      first = mod(6 * edges(edge)%member + ieor(edge, 1), shifts)
      if (count(ghosts(:, edge) /= u(first + 1:first + floats)) > 0) error stop 'a wrong strip'
    end do
  end do
  call system_clock(ended, ticks)
  if (rank == 0) print '(a, f0.1, a)', '{"steps_per_s":', steps * real(ticks, real64) / (ended - began), '}'
  call halyard_finalize()
end program
