! Mistakes that gfortran hides from the module. The argument names one, and with none the program is right.
program unseen
  use halyard
  implicit none
  type cell
    integer :: p, other
  end type
  type holder
    integer, pointer :: p
  end type
  type(cell), target :: cells(2) = cell(1, 0)
  type(holder), target :: held
  type(halyard_checkpoint) :: checkpoint
  character(20) :: mistake
  integer :: stat

  call get_command_argument(1, mistake)
  call halyard_init()
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  held%p => cells(1)%p
  select case (mistake)
  case ('PassedOnPart')
    call add(cells%p)
  case ('PointerComponent')
    call halyard_checkpoint_add_bytes(checkpoint, 'p', held, sizeof(held), stat)
  case ('AbsentAllocatable')
    call add_field()
  case ('SectionOfAPointer')
    call gather_second(cells)
  case default
    call halyard_checkpoint_add_bytes(checkpoint, 'p', cells, sizeof(cells))
    stat = HALYARD_OK
  end select
  ! A restore would write to freed memory, so this only asks whether the checkpoint has the variable.
  if (stat == HALYARD_OK) then
    call halyard_checkpoint_track(checkpoint, 'p')
    call halyard_checkpoint_changed(checkpoint, cells(1)%p, stat)
    if (stat /= HALYARD_OK) error stop 'the checkpoint has taken other memory'
  end if
  call halyard_finalize()

contains

  subroutine add_field(bounds)
    integer, allocatable, optional :: bounds(:)
    integer, target :: field(4)
    type(halyard_grid) :: no_grid
    call halyard_grid_add_field(no_grid, field, 0, lower_bounds=bounds, stat=stat)
  end subroutine

  subroutine gather_second(array)
    type(cell), intent(in), target :: array(:)
    integer, pointer :: part(:)
    part => array%p
    call gather_section(part)
  end subroutine

  subroutine gather_section(part)
    integer, pointer, intent(in) :: part(:)
    integer :: gathered(1)
    call halyard_allgather(HALYARD_WORLD, part(2:2), gathered, stat)
    if (stat == HALYARD_OK .and. gathered(1) /= part(2)) error stop 'the call has moved other elements'
    stat = HALYARD_BAD_ARRAY
  end subroutine

  subroutine add(array)
    integer, intent(inout), target :: array(:)
    call halyard_checkpoint_add(checkpoint, 'p', array, stat)
  end subroutine
end program
