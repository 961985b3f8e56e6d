! A call that sends data sends the whole of the right elements, and nothing that holds an allocated component.
program sent_types_test
  use, intrinsic :: iso_c_binding, only: c_associated, c_loc, c_ptr
  use expectations
  use halyard
  implicit none
  type base
    real(8) :: a = 0
  end type
  type, extends(base) :: longer
    real(8) :: b = 0
  end type
  type named
    integer :: number = 0
    character(:), allocatable :: name
  end type
  type(halyard_halo) :: halo
  integer :: rank, stat

  call halyard_init()
  call halyard_rank(rank)
  call halyard_halo_create(HALYARD_WORLD, [halyard_edge(1 - rank, 1, 1, 16, 16)], halo)
  call an_allocated_scalar_component_is_refused()
  call old_contents_of_a_destination_do_not_matter()
  call a_polymorphic_scalar_arrives_whole()
  call a_polymorphic_array_arrives_whole_or_is_refused()
  call a_scalar_is_of_the_same_type_as_an_array_of_its_kind()
  call a_section_of_another_name_for_a_component_arrives()
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine expect_a_refusal(what)
    character(*), intent(in) :: what
    call expect(stat == HALYARD_BAD_ARRAY, what//' is refused')
  end subroutine

  ! A variable that has not been set may lie where an earlier call left the descriptor of an array.
  subroutine old_contents_of_a_destination_do_not_matter()
    type plain
      integer(8) :: words(8)
    end type
    type holder
      real(8), allocatable :: cells(:)
    end type
    type(plain) :: stale, one, both(2)
    type(holder) :: holders(1)
    type(halyard_halo) :: wide
    allocate (holders(1)%cells(3))
    stale = transfer(holders(1), stale)
    one = merge(plain(7), stale, rank == 1)
    call halyard_broadcast(HALYARD_WORLD, one, 1, stat)
    call expect(stat == HALYARD_OK .and. all(one%words == 7), 'a broadcast overwrites an old descriptor')
    one = plain(7)
    both = stale
    call halyard_allgather(HALYARD_WORLD, one, both, stat)
    call expect(stat == HALYARD_OK .and. all(both(2)%words == 7), 'so does an allgather')
    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(1 - rank, 1, 1, 64, 64)], wide)
    call halyard_halo_pack(wide, 1, one)
    call halyard_halo_start(wide)
    call halyard_halo_wait(wide)
    one = stale
    call halyard_halo_unpack(wide, 1, one, stat)
    call expect(stat == HALYARD_OK .and. all(one%words == 7), 'and a strip')
    if (rank == 0) deallocate (holders(1)%cells)
    call halyard_broadcast(HALYARD_WORLD, holders, 1, stat)
    call expect_a_refusal("at every member, the root's allocated component")
  end subroutine

  subroutine an_allocated_scalar_component_is_refused()
    type(named) :: shot, shots(2)
    shot%number = rank
    call halyard_broadcast(HALYARD_WORLD, shot, 1)
    call expect(shot%number == 1, 'a type whose component is not allocated arrives')
    shot%name = 'first'
    call halyard_broadcast(HALYARD_WORLD, shot, 0, stat)
    call expect_a_refusal('a broadcast')
    call halyard_allgather(HALYARD_WORLD, shot, shots, stat)
    call expect_a_refusal('an allgather')
    call halyard_halo_pack(halo, 1, shot, stat)
    call expect(index(halyard_message(stat), 'allocatable') > 0, 'a strip is refused')
    call expect(shot%name == 'first', 'it is left as it was')
  end subroutine

  subroutine a_polymorphic_scalar_arrives_whole()
    class(base), allocatable :: item
    type(longer) :: items(2)
    allocate (item, source=longer(rank, 10 + rank))
    call halyard_allgather(HALYARD_WORLD, item, items)
    call expect(all(items%b == [10, 11]), 'it is gathered')
    call halyard_halo_pack(halo, 1, item)
    call halyard_halo_start(halo)
    call halyard_halo_wait(halo)
    call halyard_halo_unpack(halo, 1, item)
    call halyard_broadcast(HALYARD_WORLD, item, 0)
    select type (item)
    type is (longer)
      call expect(item%a == 1 .and. item%b == 11, 'it is exchanged and broadcast')
    end select
  end subroutine

  subroutine a_polymorphic_array_arrives_whole_or_is_refused()
    class(base), allocatable :: items(:)
    allocate (items(3), source=base(rank))
    call halyard_broadcast(HALYARD_WORLD, items(2:), 1)
    call expect(all(items%a == [rank, 1, 1]), 'one of its declared type arrives')
    deallocate (items)
    allocate (longer :: items(3))
    call halyard_broadcast(HALYARD_WORLD, items, 1, stat)
    call expect_a_refusal('one of a longer type')
    call pass_on(items)
    call expect_a_refusal('and through a procedure of any type, it')
  end subroutine

  subroutine pass_on(data)
    type(*), intent(inout) :: data(..)
    call halyard_broadcast(HALYARD_WORLD, data, 1, stat)
  end subroutine

  subroutine a_scalar_is_of_the_same_type_as_an_array_of_its_kind()
    character(2) :: words(2)
    logical :: flags(2)
    integer(2) :: shorts(2)
    complex :: z(2)
    real(8), target :: x
    type(c_ptr) :: places(2)
    call halyard_allgather(HALYARD_WORLD, trim('w ')//achar(48 + rank), words)
    call halyard_allgather(HALYARD_WORLD, rank == 1, flags)
    call halyard_allgather(HALYARD_WORLD, int(rank, 2), shorts)
    call halyard_allgather(HALYARD_WORLD, cmplx(0, rank), z)
    call expect(all(words == ['w0', 'w1'] .and. (flags .eqv. [.false., .true.]) .and. shorts == [0, 1] .and. aimag(z) == [0, 1]), &
                'scalars are gathered')
    call halyard_allgather(HALYARD_WORLD, c_loc(x), places)
    call expect(c_associated(places(rank + 1), c_loc(x)), 'so is an address')
    call halyard_allgather(HALYARD_WORLD, 1d0, z, stat)
    call expect_a_refusal('one of another type')
    x = rank
    call pass_on(x)
    call expect(x == 1, 'a procedure of any type and rank passes one on')
    call halyard_broadcast(HALYARD_WORLD, x, 1.0, stat)
    call expect(stat == HALYARD_INVALID_ARGUMENT, 'a root must be an integer')
  end subroutine

  subroutine a_section_of_another_name_for_a_component_arrives()
    type(longer), target :: cells(4)
    real(8), pointer :: b(:)
    cells = longer(-rank, rank)
    b => cells%b
    call halyard_broadcast(HALYARD_WORLD, b(2:2), 1)
    associate (same => cells%b)
      call halyard_broadcast(HALYARD_WORLD, same(4:), 1)
    end associate
    call expect(all(cells%b == [rank, 1, rank, 1] .and. cells%a == -rank), 'just those elements change')
  end subroutine
end program
