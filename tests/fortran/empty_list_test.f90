! An open bug: journal/bugs/fortran-empty-list.md.
program empty_list_test
  use halyard
  implicit none
  type(halyard_grid) :: grid
  integer, target :: cells(0:3) = [0, 1, 2, 0]

  call halyard_init()
  call halyard_grid_create(HALYARD_WORLD, [2], grid, periodic=[.true.])
  call halyard_grid_add_field(grid, cells, 1)
  call halyard_grid_commit(grid)
  call halyard_grid_exchange(grid, [integer ::])
  call halyard_finalize()
  if (cells(0) /= 0) error stop 'a field that was not listed was exchanged'
end program
