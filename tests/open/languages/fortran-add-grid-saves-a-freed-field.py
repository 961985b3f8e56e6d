#!/usr/bin/python3
"""A Fortran program saves its grid with halyard_checkpoint_add_grid. One field (an image, never exchanged) is replaced by move_alloc at
each step. The changelog says that a deallocated field or state is refused. CONTROL=1 assigns in place."""
from common import CONTROL, fortran, run, sandbox, verdict

sandbox()

fortran("solver", '''
program solver
  use halyard
  implicit none
  real(8), allocatable, target :: u(:), image(:), next(:)
  integer :: rank, incarnation, n, wave, done, step, stat
  type(halyard_grid) :: grid
  type(halyard_block) :: block
  type(halyard_checkpoint) :: checkpoint
  call halyard_init_resilient(); call halyard_rank(rank); call halyard_incarnation(incarnation)
  call halyard_grid_create(HALYARD_WORLD, [200], grid); call halyard_grid_block(grid, block); n = int(block%cells(1))
  allocate (u(0:n + 1), source=1d0); allocate (image(n), source=0d0)
  call halyard_grid_add_field(grid, u, ghost=1, field=wave)
  call halyard_grid_add_field(grid, image, ghost=0)
  call halyard_grid_commit(grid)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=5)
  call halyard_checkpoint_add_grid(checkpoint, grid)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done, 99
      call halyard_checkpoint_step(checkpoint, step, stat); if (stat /= 0) exit
      if (incarnation == 0 .and. step == 57) then
        call halyard_checkpoint_wait(checkpoint, stat); if (stat /= 0) exit
        if (rank == 1) call kill(getpid(), 9)
      end if
      call halyard_grid_exchange(grid, [wave], stat); if (stat /= 0) exit
      next = image + u(1:n)
      ''' + ("image(:) = next" if CONTROL else "call move_alloc(next, image)") + '''
    end do
    if (stat == 0) print *, merge('RIGHT', 'WRONG', all(image == 100)), sum(image) / n
  end do
  if (stat /= 0) error stop halyard_message(stat)
  call halyard_finalize()
end program
''')
status, output = run("halyard run -n 2 --restarts 1 -- ./solver")
if status == 0 and "WRONG" in output:
    verdict(1, "status 0 with a wrong image")
if status == 0 and output.count("RIGHT") == 2 or not CONTROL and status not in (0, 124) and "freed" in output:
    verdict(0, "the right image, or a refusal")
verdict(2, "the job failed otherwise")
