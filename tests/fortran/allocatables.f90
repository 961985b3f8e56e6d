! usage: allocatables scalars | arrays | part | pointer
! No compiler may let a `_bytes` call take an allocatable component, or leave the program with an array that has moved.
program allocatables
  use expectations
  use halyard
  implicit none
  type holder
    real(8), allocatable :: time
  end type
  type outer
    type(holder) :: inner
  end type
  type plain
    real(8) :: a = 1, b = 2
  end type
  type cell
    real(8) :: before = 3
    type(plain) :: inner
  end type
  type(holder), target :: one, both(2)
  type(outer), target :: nested, table(2, 2)
  type(plain), target :: good, goods(2)
  type(cell), allocatable, target :: cells(:)
  type(halyard_checkpoint) :: checkpoint
  type(plain), pointer :: inners(:)
  integer(8), pointer :: words(:)
  integer(8) :: bytes
  integer :: stats(4)
  character(8) :: what

  call get_command_argument(1, what)
  call halyard_init()
  call halyard_alloc(words, 64)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
  call halyard_checkpoint_add_bytes(checkpoint, 'good', good, 16_8)
  call halyard_checkpoint_add_bytes(checkpoint, 'goods', goods, 32_8)
  bytes = storage_size(one) / 8
  select case (what)
  case ('scalars')
    call halyard_checkpoint_add_bytes(checkpoint, 'one', one, bytes, stats(1))
    call halyard_checkpoint_add_bytes(checkpoint, 'element', table(2, 1), bytes, stats(2))
    call halyard_put_bytes(words(:bytes / 8), nested, bytes, 0, stats(3))
    call halyard_broadcast_bytes(HALYARD_WORLD, one, bytes, 0, stats(4))
    call expect(all(stats == HALYARD_BAD_ARRAY), 'a scalar with an allocatable component is refused')
  case ('arrays')
    call halyard_checkpoint_add_bytes(checkpoint, 'both', both, 2 * bytes, stats(1))
    call halyard_checkpoint_add_bytes(checkpoint, 'table', table, 4 * bytes, stats(2))
    call halyard_put_bytes(words(:bytes / 4), table(1, :), 2 * bytes, 0, stats(3))
    call halyard_broadcast_bytes(HALYARD_WORLD, both, 2 * bytes, 0, stats(4))
    call expect(all(stats == HALYARD_BAD_ARRAY), 'an array with an allocatable component is refused')
  case ('part', 'pointer') ! the program may be stopped instead
    allocate (cells(3))
    inners => cells(:)%inner
    if (what == 'part') call halyard_checkpoint_add_bytes(checkpoint, 'part', cells%inner, 48_8, stats(1))
    if (what == 'pointer') call halyard_checkpoint_add_bytes(checkpoint, 'part', inners, 48_8, stats(1))
    call expect(stats(1) == HALYARD_BAD_ARRAY .and. nint(cells(1)%before) == 3, 'a part is refused, and its array stays')
    deallocate (cells)
  case default
    error stop 2
  end select
  call halyard_finalize()
  call stop_if_any_failed()
end program
