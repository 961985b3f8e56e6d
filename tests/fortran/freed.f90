! An array that has been freed since it was given is refused, until the field is bound again.
program freed
  use halyard
  implicit none
  type cell
    integer :: p, other
  end type
  type(cell), allocatable, target :: cells(:)
  integer, allocatable, target :: plain(:), grown(:)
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

  ! An assignment reallocates it, perhaps at the same address.
  allocate (grown(0))
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, name='empty')
  call halyard_checkpoint_add(checkpoint, 'grown', grown)
  grown = [grown, 1, 2, 3]
  if (halyard_checkpoint_loop(checkpoint, stat, step) .or. stat /= HALYARD_BAD_ARRAY) error stop 'a loop has taken a grown array'
  call halyard_checkpoint_destroy(checkpoint)

  ! A section lies inside its array's block, and is free to go after the last step.
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, name='section')
  call halyard_checkpoint_add(checkpoint, 'inside', grown(2:))
  do while (halyard_checkpoint_loop(checkpoint, stat, step))
    call halyard_checkpoint_step(checkpoint, 0)
    deallocate (grown)
    call halyard_checkpoint_step(checkpoint, 1, stat)
    if (stat /= HALYARD_BAD_ARRAY) error stop 'a checkpoint has kept a section of an array that was deallocated'
    stat = HALYARD_OK
  end do
  if (stat /= HALYARD_OK) error stop 'a loop cannot end after its state has been freed'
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
