#!/usr/bin/python3
"""No fault. fortran.md's way of numbering (halyard_checkpoint_step(step - 1) beside halyard_grid_bind_step(step)), with a directory.
Each step adds 1, so the field of step 80 is 80. CONTROL=1 numbers the levels as the checkpoints."""
import numpy as np
from common import CONTROL, fortran, run, sandbox, verdict

sandbox()

fortran("wave", f'''
program wave
  use halyard
  implicit none
  integer, parameter :: ahead = {int(not CONTROL)}
  real(8), allocatable, target :: levels(:, :)
  integer :: field, done, step, stat
  type(halyard_grid) :: grid
  type(halyard_block) :: block
  type(halyard_checkpoint) :: checkpoint
  call halyard_init_resilient()
  call halyard_grid_create(HALYARD_WORLD, [60], grid); call halyard_grid_block(grid, block)
  allocate (levels(0:block%cells(1) + 1, 0:2), source=0d0)
  call halyard_grid_add_field(grid, levels(:, 0), ghost=1, name='pressure', field=field)
  call halyard_grid_add_level(grid, field, levels(:, 1)); call halyard_grid_add_level(grid, field, levels(:, 2))
  call halyard_grid_commit(grid)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=20, directory='saved')
  call halyard_checkpoint_add_grid(checkpoint, grid)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done + 1, 100
      call halyard_checkpoint_step(checkpoint, step - 1)
      call halyard_grid_bind_step(grid, field, step - 1 + ahead)
      call halyard_grid_exchange(grid)
      levels(:, mod(step + ahead, 3)) = levels(:, mod(step - 1 + ahead, 3)) + 1
    end do
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  call halyard_finalize()
end program
''')
if run("halyard run -n 2 -- ./wave")[0]:
    verdict(2, "the job failed")
status, output = run("halyard checkpoint export saved pressure p.npy")
if status or "from step 80" not in output:
    verdict(2, "no export of step 80")
value = np.load("p.npy")[0]
verdict(int(value != 80), f"'from step 80' is the field after {value:.0f} steps")
