! A call that sends data sends the whole of the right elements, or is refused.
program sent_types_test
  use, intrinsic :: iso_c_binding, only: c_associated, c_f_pointer, c_loc, c_null_ptr, c_ptr
  use expectations
  use halyard
  implicit none
  type base
    real(8) :: a = 0
  end type
  type, extends(base) :: longer
    real(8) :: b = 0
  end type
  integer :: rank, stat

  call halyard_init()
  call halyard_rank(rank)
  call any_type_arrives_as_its_bytes()
  call a_polymorphic_variable_arrives_whole_or_is_refused()
  call an_allocatable_component_is_refused()
  call a_scalar_is_of_the_same_type_as_an_array_of_its_kind()
  call a_section_of_another_name_for_a_component_arrives()
  call halyard_finalize()
  call stop_if_any_failed()

contains

  subroutine expect_a_refusal(what)
    character(*), intent(in) :: what
    call expect(stat == HALYARD_BAD_ARRAY, what//' is refused')
    call begin_another_job()
  end subroutine

  ! The bytes may be anything, such as the descriptor that an earlier call left where an unset variable now lies.
  subroutine any_type_arrives_as_its_bytes()
    type plain
      integer(8) :: words(8), mark
    end type
    type holder
      real(8), allocatable :: cells(:)
    end type
    type(plain) :: mine, one, both(2)
    type(plain), pointer :: shared(:)
    type(holder) :: earlier
    type(halyard_halo) :: halo
    integer(8), pointer :: words(:)
    allocate (earlier%cells(3))
    mine = plain(transfer(earlier, mine%words), rank)
    one = mine
    call halyard_broadcast_bytes(HALYARD_WORLD, one, sizeof(one), 1)
    call expect(one%mark == 1, 'it is broadcast')
    call halyard_allgather_bytes(HALYARD_WORLD, mine, both(2:1:-1), sizeof(mine))
    call expect(all(both%mark == [1, 0]), 'it is gathered into a section')

    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(1 - rank, 1, 1, 72, 72)], halo)
    call halyard_halo_pack_bytes(halo, 1, mine, sizeof(mine))
    call halyard_halo_start(halo)
    call halyard_halo_wait(halo)
    call halyard_halo_unpack_bytes(halo, 1, one, sizeof(one))
    call expect(one%mark == 1 - rank, 'it is exchanged')

    call halyard_alloc(words, 19)
    call halyard_halo_unpack(halo, 1, words(:9), stat)
    call expect(stat == HALYARD_BAD_ARRAY, 'bytes are not unpacked as numbers')
    call c_f_pointer(c_loc(words), shared, [2])
    call halyard_put_bytes(shared(1), mine, sizeof(mine), 1 - rank)
    call halyard_put_signal_bytes(shared(2), mine, sizeof(mine), words(19), 5_8, HALYARD_SIGNAL_SET, 1 - rank)
    call halyard_barrier(HALYARD_WORLD)
    call expect(all(shared%mark == 1 - rank) .and. words(19) == 5, 'it is put')
    call halyard_get_bytes(both, shared, sizeof(both), 1 - rank)
    call expect(all(both%mark == rank), 'it is got')
  end subroutine

  subroutine a_polymorphic_variable_arrives_whole_or_is_refused()
    class(base), allocatable :: item, items(:)
    allocate (items(3), source=base(rank))
    call halyard_broadcast_bytes(HALYARD_WORLD, items(2:), 16_8, 1)
    call expect(all(items%a == [rank, 1, 1]), 'one of its declared type arrives')
    deallocate (items)
    allocate (longer :: items(3))
    call halyard_broadcast_bytes(HALYARD_WORLD, items, sizeof(items), 1, stat)
    call expect_a_refusal('an array of a longer type')
    allocate (item, source=longer(rank, 10 + rank))
    call halyard_broadcast_bytes(HALYARD_WORLD, item, sizeof(item), 1)
    select type (item)
    type is (longer)
      call expect(item%a == 1 .and. item%b == 11, 'a scalar of a longer type arrives whole')
      item = longer(rank, 10 + rank)
      call halyard_broadcast_bytes(HALYARD_WORLD, item, sizeof(item), 1)
      call expect(item%a == 1 .and. item%b == 11, 'it arrives from inside SELECT TYPE')
    end select
  end subroutine

  subroutine an_allocatable_component_is_refused()
    type holder
      real(8), allocatable :: time
    end type
    type outer
      type(holder) :: inner
    end type
    type(holder), target :: one, both(2)
    type(outer), target :: nested(1, 1)
    type(halyard_halo) :: halo
    type(halyard_checkpoint) :: checkpoint
    integer(8), pointer :: words(:)
    integer :: stats(7)
    call halyard_alloc(words, 2)
    call halyard_halo_create(HALYARD_WORLD, [halyard_edge(1 - rank, 1, 1, 8, 8)], halo)
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    call halyard_checkpoint_add_bytes(checkpoint, 'one', one, 8_8, stats(1))
    call halyard_checkpoint_add_bytes(checkpoint, 'nested', nested, 8_8, stats(2))
    call halyard_put_bytes(words, both, 16_8, 1 - rank, stats(3))
    call halyard_put_signal_bytes(words(1), one, 8_8, words(2), 1_8, HALYARD_SIGNAL_SET, 1 - rank, stats(4))
    call halyard_get_bytes(nested, words(1), 8_8, 1 - rank, stats(5))
    call halyard_halo_pack_bytes(halo, 1, one, 8_8, stats(6))
    call halyard_halo_start(halo)
    call halyard_halo_wait(halo)
    call halyard_halo_unpack_bytes(halo, 1, one, 8_8, stats(7))
    call expect(all(stats == HALYARD_BAD_ARRAY), 'an allocatable component is neither saved nor sent')
    call halyard_broadcast_bytes(HALYARD_WORLD, both, 16_8, 1, stat)
    call expect_a_refusal('its broadcast')
    call halyard_allgather_bytes(HALYARD_WORLD, one, both, 8_8, stat)
    call expect_a_refusal('its allgather')
  end subroutine

  subroutine pass_on(data)
    real(8), intent(inout) :: data(..)
    call halyard_broadcast(HALYARD_WORLD, data, 1, stat)
  end subroutine

  subroutine a_scalar_is_of_the_same_type_as_an_array_of_its_kind()
    character(2) :: words(2)
    logical :: flags(2)
    integer(2) :: shorts(2)
    complex :: z(2)
    real(8), target :: x
    type(c_ptr) :: place(1), places(2)
    call halyard_allgather(HALYARD_WORLD, trim('w ')//achar(48 + rank), words)
    call halyard_allgather(HALYARD_WORLD, rank == 1, flags)
    call halyard_allgather(HALYARD_WORLD, int(rank, 2), shorts)
    call halyard_allgather(HALYARD_WORLD, cmplx(0, rank), z)
    call expect(all(words == ['w0', 'w1'] .and. (flags .eqv. [.false., .true.]) .and. shorts == [0, 1] .and. aimag(z) == [0, 1]), &
                'scalars are gathered')
    place = c_loc(x)
    call halyard_allgather_bytes(HALYARD_WORLD, place, places, 8_8)
    call expect(c_associated(places(rank + 1), c_loc(x)), 'so is an address')
    places = c_null_ptr
    call halyard_allgather_bytes(HALYARD_WORLD, c_loc(x), places, 8_8)
    call expect(c_associated(places(rank + 1), c_loc(x)), 'and a scalar one')
    x = rank
    call pass_on(x)
    call expect(x == 1, 'a procedure of any rank passes one on')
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
