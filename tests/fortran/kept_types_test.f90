! A checkpoint gives back the whole of whatever it takes, and takes nothing that holds an allocated component.
program kept_types_test
  use expectations
  use halyard
  implicit none
  type base
    real(8) :: a = 0
  end type
  type, extends(base) :: longer
    real(8) :: b = 0
  end type
  type timed
    integer :: steps = 0
    real(8), allocatable :: time
  end type
  type(halyard_checkpoint) :: checkpoint
  integer :: stat, step

  call halyard_init_resilient()
  call an_allocated_scalar_component_is_refused()
  call a_part_of_each_element_is_refused()
  call values_of_every_kind_come_back_whole()
  call arrays_that_are_polymorphic_or_passed_on_come_back_whole()
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine expect_a_refusal(what)
    character(*), intent(in) :: what
    call expect(stat == HALYARD_BAD_ARRAY, what//' is refused')
  end subroutine

  subroutine an_allocated_scalar_component_is_refused()
    type named
      character(:), allocatable :: name
    end type
    type nesting
      type(timed) :: parts(2)
    end type
    type(timed), target :: state, later, states(2, 2)
    type(named), target :: label
    type(nesting), target :: nest
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    state%time = 1
    label%name = 'shot'
    nest%parts(2)%time = 1
    call halyard_checkpoint_add(checkpoint, 'x', state, stat)
    call expect_a_refusal('an allocatable number')
    call halyard_checkpoint_add(checkpoint, 'x', label, stat)
    call expect_a_refusal('a string of deferred length')
    call halyard_checkpoint_add(checkpoint, 'x', nest, stat)
    call expect_a_refusal('one inside another type')
    states(2, 2)%time = 1
    call halyard_checkpoint_add(checkpoint, 'x', states, stat)
    call expect_a_refusal('one in an array')
    call expect(state%time == 1 .and. label%name == 'shot', 'they are left as they were')
    call halyard_checkpoint_add(checkpoint, 'later', later)
    later%time = 1
    call halyard_checkpoint_step(checkpoint, 0, stat)
    call expect_a_refusal('a step after one has been allocated')
    call halyard_checkpoint_save(checkpoint, 0, stat)
    call expect_a_refusal('a save')
    call expect(.not. halyard_checkpoint_loop(checkpoint, stat, step), 'one that is allocated later ends the loop')
    call expect(stat == HALYARD_BAD_ARRAY, 'and the loop says why')
    call halyard_checkpoint_destroy(checkpoint)
  end subroutine

  subroutine a_part_of_each_element_is_refused()
    type cell
      real(8) :: p
      type(base) :: inner
    end type
    type(cell), target :: cells(4)
    type(base), pointer :: inners(:)
    complex(8), target :: z(4)
    character(6), target :: words(4)
    real, target :: table(4, 4)
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    inners => cells%inner
    call halyard_checkpoint_add(checkpoint, 'x', cells%inner, stat)
    call expect_a_refusal('a component of a derived type')
    call halyard_checkpoint_add(checkpoint, 'x', inners, stat)
    call expect_a_refusal('a pointer to a component')
    call halyard_checkpoint_add(checkpoint, 'x', z%im, stat)
    call expect_a_refusal('an imaginary part')
    call halyard_checkpoint_add(checkpoint, 'x', words(:)(2:3), stat)
    call expect_a_refusal('a substring')
    call halyard_checkpoint_add(checkpoint, 'x', table(2, :), stat)
    call expect_a_refusal('a row')
    call halyard_checkpoint_add(checkpoint, 'x', table(4:1:-1, 1), stat)
    call expect_a_refusal('a column backwards')
    call halyard_checkpoint_destroy(checkpoint)
  end subroutine

  subroutine values_of_every_kind_come_back_whole()
    class(base), allocatable, target :: item
    class(*), allocatable, target :: anything
    type(timed), target :: unallocated
    character(3), target :: words(2)
    integer, target :: table(2, 3), empty(0)
    allocate (item, source=longer(3, 4))
    allocate (anything, source='text')
    unallocated%steps = 5
    words = ['one', 'two']
    table = 6
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    call halyard_checkpoint_add(checkpoint, 'item', item)
    call halyard_checkpoint_add(checkpoint, 'anything', anything)
    call halyard_checkpoint_add(checkpoint, 'unallocated', unallocated)
    call halyard_checkpoint_add(checkpoint, 'words', words)
    call halyard_checkpoint_add(checkpoint, 'columns', table(:, 2:))
    call halyard_checkpoint_add(checkpoint, 'empty', empty)
    call halyard_checkpoint_restore(checkpoint, step, stat)
    call halyard_checkpoint_save(checkpoint, 1)
    call halyard_checkpoint_wait(checkpoint)

    call expect(all([has_b(item, 4, -1), has_text(anything, '----')]), 'a save changes nothing')
    unallocated%steps = -1
    words = '---'
    table = -1
    call halyard_checkpoint_restore(checkpoint, step)
    call expect(has_b(item, 4, 4), 'a polymorphic scalar comes back')
    call expect(has_text(anything, 'text'), 'an unlimited polymorphic string comes back')
    call expect(unallocated%steps == 5, 'a type whose component is not allocated comes back')
    call expect(all(words == ['one', 'two']), 'strings come back')
    call expect(all(table(:, 2:) == 6) .and. all(table(:, 1) == -1), 'a section comes back, and nothing beside it')
    call halyard_checkpoint_destroy(checkpoint)
  end subroutine

  subroutine arrays_that_are_polymorphic_or_passed_on_come_back_whole()
    class(base), pointer :: items(:, :)
    type(longer), target :: cells(2, 3), cell
    real(8), target :: numbers(2, 2)
    cells = longer(1, 2)
    cell = longer(3, 4)
    numbers = 5
    items => cells(:, 2:)
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    call halyard_checkpoint_add(checkpoint, 'items', items)
    call add_anything('cell', cell)
    call add_reals('numbers', numbers)
    call halyard_checkpoint_restore(checkpoint, step, stat)
    call halyard_checkpoint_save(checkpoint, 1)
    call halyard_checkpoint_wait(checkpoint)

    cells = longer(-1, -1)
    cell = longer(-1, -1)
    numbers = -1
    call halyard_checkpoint_restore(checkpoint, step)
    call expect(all(cells(:, 2:)%b == 2) .and. all(cells(:, 1)%b == -1), 'a polymorphic array comes back')
    call expect(cell%b == 4 .and. all(numbers == 5), 'arguments of any type or rank come back')
    call halyard_checkpoint_destroy(checkpoint)
  end subroutine

  subroutine add_anything(name, array)
    character(*), intent(in) :: name
    type(*), intent(inout), target :: array(..)
    call halyard_checkpoint_add(checkpoint, trim(name)//'!', array)
  end subroutine

  subroutine add_reals(name, array)
    character(*), intent(in) :: name
    real(8), intent(inout), target :: array(..)
    call halyard_checkpoint_add(checkpoint, name, array)
  end subroutine

  ! These two also leave a new value.
  logical function has_b(item, wanted, next)
    class(base), intent(inout) :: item
    integer, intent(in) :: wanted, next
    has_b = .false.
    select type (item)
    type is (longer)
      has_b = item%b == wanted
      item%b = next
    end select
  end function

  logical function has_text(item, next)
    class(*), intent(inout) :: item
    character(*), intent(in) :: next
    has_text = .false.
    select type (item)
    type is (character(*))
      has_text = item == 'text'
      item = next
    end select
  end function
end program
