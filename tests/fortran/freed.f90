! An array that has been freed since it was given is refused, until the field is bound again.
program freed
  use halyard
  implicit none
  type cell
    integer :: p, other
  end type
  type(cell), allocatable, target :: cells(:)
  integer, allocatable, target :: plain(:)
  type(halyard_checkpoint) :: checkpoint
  type(halyard_grid) :: grid
  integer :: stat, step

  call halyard_init()
  allocate (cells(10 + command_argument_count()), source=cell(1, 0))
  allocate (plain(10), source=0)

  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call keep(cells%p)
  call halyard_checkpoint_restore(checkpoint, step, stat)
  if (stat /= HALYARD_BAD_ARRAY) error stop 'a checkpoint has taken a temporary copy'
  call halyard_checkpoint_destroy(checkpoint)

  call halyard_grid_create(HALYARD_WORLD, [8], grid)
  call add_field(plain)
  call add_field(cells%p)
  call halyard_grid_commit(grid)
  call halyard_grid_exchange(grid, [1])
  call halyard_grid_bind(grid, 2, plain)
  deallocate (cells)
  call halyard_grid_exchange(grid, [2])
  deallocate (plain)
  call halyard_grid_exchange(grid, stat=stat)
  if (stat /= HALYARD_BAD_ARRAY) error stop 'a grid has exchanged an array that was deallocated'
  call halyard_finalize(stat)

contains

  subroutine keep(array)
    integer, intent(inout), target :: array(:)
    call halyard_checkpoint_add(checkpoint, 'p', array)
  end subroutine

  subroutine add_field(array)
    integer, intent(inout), target :: array(:)
    call halyard_grid_add_field(grid, array, 1)
  end subroutine
end program
