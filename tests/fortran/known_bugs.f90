! Arguments of which gfortran tells too little, or the wrong thing. The program's own argument chooses the case.
program known_bugs
  use halyard
  implicit none
  character(30) :: chosen
  integer :: stat
  logical :: is_wrong
  call get_command_argument(1, chosen)
  call halyard_init()
  if (chosen == 'SavedPointer') call save_a_pointer()
  if (chosen == 'SentAllocatableInArray') call send_an_array()
  if (chosen == 'FieldOfAPointer') call add_a_section_of_a_pointer()
  if (chosen == 'OldDescriptor') call send_a_partly_set_variable()
  call halyard_finalize()
  if (stat == HALYARD_OK .and. is_wrong) error stop 'a wrong address was accepted'

contains

  subroutine save_a_pointer()
    type pointing
      real(8), pointer :: time
    end type
    real(8), target, save :: time
    type(pointing), target, save :: view
    type(halyard_checkpoint) :: checkpoint
    view%time => time
    call halyard_checkpoint_create(HALYARD_WORLD, checkpoint)
    call halyard_checkpoint_add(checkpoint, 'view', view, stat)
    is_wrong = .true.
  end subroutine

  subroutine send_a_partly_set_variable()
    type plain
      integer(8) :: words(8)
    end type
    type holder
      real(8), allocatable :: cells(:)
    end type
    type(plain) :: unset
    type(holder) :: earlier
    allocate (earlier%cells(3))
    unset = transfer(earlier, unset)
    call halyard_broadcast(HALYARD_WORLD, unset, 0)
    stat = HALYARD_OK
    is_wrong = .false.
  end subroutine

  subroutine send_an_array()
    type holder
      real(8), allocatable :: time
    end type
    type(holder) :: states(2)
    allocate (states(2)%time)
    call halyard_broadcast(HALYARD_WORLD, states, 0, stat)
    is_wrong = .true.
  end subroutine

  subroutine add_a_section_of_a_pointer()
    type cell
      real(8) :: p = 0, v = 0
    end type
    type(cell), target, save :: cells(5)
    real(8), pointer :: v(:)
    type(halyard_grid) :: grid
    v => cells%v
    cells(4)%v = 1
    call halyard_grid_create(HALYARD_WORLD, [2], grid, periodic=[.true.])
    call halyard_grid_add_field(grid, v(2:), ghost=1, stat=stat)
    if (stat /= HALYARD_OK) return
    call halyard_grid_commit(grid)
    call halyard_grid_exchange(grid)
    is_wrong = cells(2)%v /= 1
  end subroutine
end program
