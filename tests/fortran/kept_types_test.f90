! A checkpoint gives back the whole of whatever it takes, and takes nothing whose address or size is in doubt.
program kept_types_test
  use expectations
  use halyard
  implicit none
  type pair
    real(8) :: a = 0, b = 0
  end type
  type(halyard_checkpoint) :: checkpoint
  integer :: stat, step

  call halyard_init_resilient()
  call a_part_of_each_element_is_refused()
  call values_of_every_kind_come_back_whole()
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine expect_a_refusal(what)
    character(*), intent(in) :: what
    call expect(stat == HALYARD_BAD_ARRAY, what//' is refused')
  end subroutine

  subroutine a_part_of_each_element_is_refused()
    type cell
      real(8) :: p
      type(pair) :: inner
    end type
    type(cell), target :: cells(4)
    type(pair), pointer :: inners(:)
    complex(8), target :: z(4)
    character(6), target :: words(4)
    real, target :: table(4, 4)
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, name='refusing')
    inners => cells%inner
    if (command_argument_count() == 0) then ! with gfortran 15 these stop the program, as allocatables.f90 tests
      call halyard_checkpoint_add_bytes(checkpoint, 'x', cells%inner, 64_8, stat)
      call expect_a_refusal('a component of a derived type')
      call halyard_checkpoint_add_bytes(checkpoint, 'x', inners, 64_8, stat)
      call expect_a_refusal('a pointer to a component')
    end if
    call halyard_checkpoint_add_bytes(checkpoint, 'x', cells, sizeof(cells(1)), stat)
    call expect_a_refusal('a count that is not the whole size')
    call halyard_checkpoint_add(checkpoint, 'x', z%im, stat)
    call expect_a_refusal('an imaginary part')
    call halyard_checkpoint_add(checkpoint, 'x', cells(2:2)%inner%b, stat)
    call expect_a_refusal('a part of a section of one element')
    call halyard_checkpoint_add(checkpoint, 'x', words(:)(2:3), stat)
    call expect_a_refusal('a substring')
    call halyard_checkpoint_add(checkpoint, 'x', table(2, :), stat)
    call expect_a_refusal('a row')
    call halyard_checkpoint_add(checkpoint, 'x', table(4:1:-1, 1), stat)
    call expect_a_refusal('a column backwards')
    call halyard_checkpoint_destroy(checkpoint)
  end subroutine

  subroutine values_of_every_kind_come_back_whole()
    type(pair), target :: one, pairs(2, 3)
    character(3), target :: words(2)
    character(:), allocatable, target :: title
    logical, target :: flag
    real(8), target :: numbers(2, 2)
    integer, target :: table(2, 3), empty(0)
    one = pair(3, 4)
    pairs = pair(1, 2)
    words = ['one', 'two']
    title = 'shot'
    flag = .true.
    numbers = 5
    table = 6
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, name='keeping')
    call halyard_checkpoint_add_bytes(checkpoint, 'one', one, sizeof(one))
    call halyard_checkpoint_add_bytes(checkpoint, 'pairs', pairs(:, 2:), 4 * sizeof(one))
    call halyard_checkpoint_add(checkpoint, 'words', words)
    call halyard_checkpoint_add_bytes(checkpoint, 'title', title, sizeof(title))
    call halyard_checkpoint_add(checkpoint, 'flag', flag)
    call add_reals('numbers', numbers)
    call halyard_checkpoint_add(checkpoint, 'columns', table(:, 2:))
    call halyard_checkpoint_add(checkpoint, 'empty', empty)
    call halyard_checkpoint_restore(checkpoint, step, stat)
    call halyard_checkpoint_save(checkpoint, 1)
    call halyard_checkpoint_wait(checkpoint)

    one = pair(-1, -1)
    pairs = one
    words = '---'
    title(:) = '----'
    flag = .false.
    numbers = -1
    table = -1
    call halyard_checkpoint_restore(checkpoint, step)
    call expect(one%a == 3 .and. one%b == 4, 'a derived type comes back')
    call expect(all(pairs(:, 2:)%b == 2) .and. all(pairs(:, 1)%b == -1), 'so does a section of an array of them')
    call expect(all(words == ['one', 'two']) .and. title == 'shot' .and. flag, 'strings and logicals come back')
    call expect(all(numbers == 5), 'an argument of any rank comes back')
    call expect(all(table(:, 2:) == 6) .and. all(table(:, 1) == -1), 'a section comes back, and nothing beside it')
    call halyard_checkpoint_destroy(checkpoint)
  end subroutine

  subroutine add_reals(name, array)
    character(*), intent(in) :: name
    real(8), intent(inout), target :: array(..)
    call halyard_checkpoint_add(checkpoint, name, array)
  end subroutine
end program
