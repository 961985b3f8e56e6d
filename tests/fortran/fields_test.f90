! A part of each element as a field. It is exchanged or refused, and the program's own array stays where it was.
module fields
  use expectations
  use halyard
  implicit none
  type cell
    real(8) :: rho = 1, p = 2
  end type
  type lone
    real(8) :: p = 2
  end type
  type holder
    type(cell), allocatable :: cells(:)
    complex(8), allocatable :: z(:)
  end type
  type(halyard_grid) :: grid
  integer :: stat

contains

  subroutine new_grid()
    call halyard_grid_create(HALYARD_WORLD, [2], grid, periodic=[.true.])
  end subroutine

  subroutine exchange()
    if (stat == HALYARD_OK) call halyard_grid_commit(grid)
    if (stat == HALYARD_OK) call halyard_grid_exchange(grid)
    call halyard_grid_destroy(grid)
    call new_grid()
  end subroutine

  ! gfortran 16 would index a class(cell) dummy from the lower bound of the actual array.
  subroutine fill(cells)
    type(cell), intent(inout) :: cells(:)
    integer :: i
    do i = 1, 4
      cells(i)%rho = -i
      cells(i)%p = i
    end do
  end subroutine

  subroutine judge(cells, form, must_work)
    type(cell), intent(inout) :: cells(:)
    character(*), intent(in) :: form
    logical, intent(in) :: must_work
    integer :: i, wanted(4)
    call exchange()
    wanted = merge([3, 2, 3, 2], [1, 2, 3, 4], stat == HALYARD_OK)
    call expect(all([(nint(cells(i)%p) == wanted(i) .and. nint(cells(i)%rho) == -i, i=1, 4)]), form)
    call expect(stat == HALYARD_OK .or. (stat == HALYARD_BAD_ARRAY .and. .not. must_work), form//' has its status')
    call fill(cells)
  end subroutine

  subroutine add_a_dummy(cells)
    type(cell), allocatable, target :: cells(:)
    call halyard_grid_add_field(grid, cells%p, 1, stat=stat)
  end subroutine

  subroutine pass_on(array, pointed, name, lower_bounds)
    real(8), target :: array(:)
    real(8), pointer, intent(in) :: pointed(:)
    character(*), intent(in), optional :: name
    integer, intent(in), optional :: lower_bounds(:)
    call halyard_grid_add_field(grid, array, 1, name, lower_bounds=lower_bounds)
    call halyard_grid_add_field(grid, pointed, [1_8], name, lower_bounds=lower_bounds)
    call halyard_grid_commit(grid)
    call halyard_grid_bind(grid, 1, pointed)
    call halyard_grid_bind(grid, 2, array)
    call halyard_grid_exchange(grid)
    stat = HALYARD_BAD_ARRAY
    call exchange()
  end subroutine

  subroutine pass_on_any(array)
    real(8), target :: array(..)
    call halyard_grid_add_field(grid, array, 1, stat=stat)
  end subroutine
end module

program fields_test
  use fields
  implicit none
  type(cell), allocatable, target :: cells(:), other(:)
  class(cell), allocatable, target :: polymorphic(:)
  type(holder), target :: state
  type(halyard_checkpoint) :: checkpoint
  type(cell), target :: five(5)
  type(lone), target :: lones(4)
  real(8), pointer :: v(:)
  real(8), target :: one(4), two(4)
  call halyard_init()
  call new_grid()
  allocate (cells(0:3), other(0:3), polymorphic(4), state%cells(4))
  call fill(cells)
  call fill(polymorphic)
  call fill(state%cells)

  call halyard_grid_add_field(grid, cells%p, 1, stat=stat)
  call judge(cells, 'a component of an allocatable', .false.)
  call halyard_grid_add_field(grid, cells%p, 1, lower_bounds=[0_8], stat=stat)
  call judge(cells, 'the same with lower bounds', .false.)
  call halyard_grid_add_field(grid, cells%p, 1, lower_bounds=0, stat=stat)
  call judge(cells, 'the same with a scalar lower bound', .false.)
  call halyard_grid_add_field(grid, polymorphic%p, 1, stat=stat)
  call judge(polymorphic, 'a component of a polymorphic array', .false.)
  call halyard_grid_add_field(grid, state%cells%p, 1, stat=stat)
  call judge(state%cells, 'a component of a component', .false.)
  call add_a_dummy(cells)
  call judge(cells, 'a component of an allocatable dummy', .false.)

  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call halyard_checkpoint_add(checkpoint, 'p', cells%p, stat)
  call expect(stat == HALYARD_BAD_ARRAY .and. nint(cells(0)%rho) == -1, 'a checkpoint refuses one, and leaves it alone')

  v => cells(:)%p
  call halyard_grid_add_part(grid, v, 1, lower_bounds=0_8, stat=stat)
  call judge(cells, 'a pointer to a component with a scalar lower bound', .true.)
  v => cells%p
  call halyard_grid_add_part(grid, v, 1, stat=stat)
  call judge(cells, 'a pointer to a component', .true.)
  call halyard_grid_add_part(grid, v, 1, lower_bounds=[0], stat=stat)
  call judge(cells, 'the same with lower bounds', .true.)
  call halyard_grid_add_part(grid, v, 1, lower_bounds=[0_8], stat=stat)
  call judge(cells, 'the same with long lower bounds', .true.)
  call halyard_grid_add_field(grid, v, 1, stat=stat)
  if (stat /= HALYARD_OK) call expect(index(halyard_message(stat), 'halyard_grid_add_part') > 0, 'a refusal names the cure')
  call judge(cells, 'a pointer to a component, as a plain field', .false.)
  call fill(five(2:))
  v => five%p
  call halyard_grid_add_field(grid, v(2:), 1, stat=stat)
  call judge(five(2:), 'a section of a pointer to a component', .false.)
  v => five(2:)%p
  call halyard_grid_add_part(grid, v, 1)
  v => cells%p
  call halyard_grid_bind_part(grid, 1, v, stat)
  call judge(cells, 'a bind to a pointer to a component', .true.)
  call halyard_grid_add_part(grid, v, 1)
  call halyard_grid_commit(grid)
  call halyard_grid_bind(grid, 1, other%p, stat)
  call expect(stat == HALYARD_BAD_ARRAY .and. all(nint(other%rho) == 1), 'a bind to a component is refused')
  call exchange()

  state%z = cmplx([1, 2, 3, 4], [5, 6, 7, 8], 8)
  call halyard_grid_add_field(grid, state%z%im, 1, stat=stat)
  call exchange()
  call expect(all(nint(real(state%z)) == [1, 2, 3, 4]), 'the real parts are not taken for the imaginary ones')

  lones%p = [1, 2, 3, 4]
  call halyard_grid_add_field(grid, lones%p, 1, stat=stat)
  call exchange()
  call expect(all(nint(lones%p) == [3, 2, 3, 2]), "a type's only component is a field")

  one = [1, 2, 3, 4]
  two = one
  v => two
  call pass_on(one, v)
  call expect(all(nint([one, two]) == [3, 2, 3, 2, 3, 2, 3, 2]), 'absent arguments may be passed on')
  call pass_on(one, v, 'named', [0])
  one = [1, 2, 3, 4]
  call pass_on_any(one)
  call exchange()
  call expect(all(nint(one) == [3, 2, 3, 2]), 'an array of any rank may be passed on')

  block
    type axis
      integer :: width = 1, lowest = 0
    end type
    type(axis) :: axes(1)
    call halyard_grid_add_field(grid, one, 1, lower_bounds=axes%lowest, stat=stat)
    call expect(stat == HALYARD_OK, 'the bounds may be a part of each element')
    call exchange()
  end block

  deallocate (cells, other, polymorphic, state%cells)
  call halyard_finalize()
  call stop_if_any_failed()
end program
