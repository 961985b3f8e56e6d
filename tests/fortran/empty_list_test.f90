! gfortran says that [integer ::] is not present. It must not be taken for all the fields.
program empty_list_test
  use expectations
  use halyard
  implicit none
  type(halyard_grid) :: grid
  integer, target :: cells(0:3) = [0, 1, 2, 0]
  integer :: stat

  call halyard_init()
  call halyard_grid_create(HALYARD_WORLD, [2], grid, periodic=[.true.])
  call halyard_grid_add_field(grid, cells, 1)
  call halyard_grid_commit(grid)
  call pass_on()
  call expect(cells(0) == 2, 'an absent list that is passed on means every field')
  cells(0) = 0
  call halyard_grid_exchange(grid, [integer ::], stat)
  call expect(cells(0) == 0, 'a field that was not listed is not exchanged')
  call expect(stat == HALYARD_OK .or. index(halyard_message(stat), 'of size 0') > 0, 'a refusal names the cure')
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine pass_on(fields)
    integer, intent(in), optional :: fields(:)
    call halyard_grid_exchange(grid, fields)
  end subroutine
end program
