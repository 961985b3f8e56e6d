#!/usr/bin/python3
"""No fault. A Fortran program scales a field by move_alloc, and writes it with halyard_grid_write_npy. The changelog says that a
deallocated field is refused, as halyard_grid_gather does. CONTROL=1 assigns in place."""
import numpy as np
from common import CONTROL, fortran, run, sandbox, verdict

sandbox()

fortran("solver", '''
program solver
  use halyard
  implicit none
  real(8), allocatable, target :: image(:), next(:)
  integer :: field
  type(halyard_grid) :: grid
  type(halyard_block) :: block
  call halyard_init()
  call halyard_grid_create(HALYARD_WORLD, [200], grid); call halyard_grid_block(grid, block)
  allocate (image(block%cells(1)), source=100d0)
  call halyard_grid_add_field(grid, image, ghost=0, field=field)
  call halyard_grid_commit(grid)
  next = image / 2
  ''' + ("image(:) = next" if CONTROL else "call move_alloc(next, image)") + '''
  call halyard_grid_write_npy(grid, field, 'image.npy')
  call halyard_finalize()
end program
''')
status, output = run("halyard run -n 2 -- ./solver")
if status:
    verdict(*((0, "refused") if "freed" in output and not CONTROL else (2, "the job failed otherwise")))
image = np.load("image.npy")
verdict(*((0, "all cells are 50") if (image == 50).all() else (1, f"status 0, and the file begins {image[:4]} where all should be 50")))
