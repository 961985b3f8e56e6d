! The grid object. Cells, axes, sides and fields count from 1. Members, and the places of blocks, count from 0, as in MPI.
module halyard_grids
  use halyard_c, only: c_group_size
  use halyard_grids_c
  use halyard_groups
  use halyard_statuses
  implicit none
  private

  public :: halyard_grid_create, halyard_grid_destroy, halyard_grid_block, halyard_grid_commit
  public :: halyard_grid_round_field, halyard_grid_bind_step, halyard_grid_wait, halyard_grid_test
  public :: halyard_grid_regions, halyard_grid_vector_regions, grid_handle
  public :: halyard_grid_scatter, halyard_grid_gather, halyard_grid_read_npy, halyard_grid_write_npy

  integer, parameter, public :: HALYARD_PLACE_BY_HOST = 0, HALYARD_PLACE_LAST_FASTEST = 1, &
                                HALYARD_PLACE_FIRST_FASTEST = 2
  integer, parameter, public :: HALYARD_FILL_FACES = 0, HALYARD_FILL_EDGES = 1, HALYARD_FILL_CORNERS = 2

  type, bind(c), public :: halyard_grid
    type(c_ptr), private :: handle = c_null_ptr
  end type

  ! No program can make one, so the optional arguments after one of this type can be given only by name.
  type :: give_the_rest_by_name
  end type

  ! One member's part of the grid. An axis that the grid does not have is given one block of one cell.
  type, public :: halyard_block
    integer(c_int64_t) :: first(3), last(3)  ! the global indices of its first and last cells
    integer(c_int64_t) :: cells(3)
    integer :: place(3), blocks(3)
    integer :: neighbour(2, 3)  ! by side and axis: a member, or HALYARD_NO_MEMBER at an open end
  end type

  ! The cells from `first` to `last`, where index 1 is the block's first cell.
  type, public :: halyard_box
    integer(c_int64_t) :: first(3), last(3)
  end type

  ! What each cell from `first` to `last` of the whole grid costs. Entries for axes that it does not have are ignored.
  type, public :: halyard_cost
    integer(c_int64_t) :: first(3), last(3)
    real(c_double) :: cost
  end type

  ! A third argument by position, and nothing after it, could be a `stat`. It would be taken for the member.
  interface halyard_grid_block
    module procedure halyard_grid_block, block_by_position
  end interface

  ! One more argument of the first would break the programs that are linked with it.
  interface halyard_grid_create
    module procedure halyard_grid_create, create_with_costs
  end interface

contains

  ! `cells` has one element for each axis, and so do `periodic` and `blocks`. `block_cells` lists the lengths of the
  ! blocks along the first axis, then the second, then the third. `cells` and `block_cells` are of kind 4 or 8.
  subroutine halyard_grid_create(group, cells, grid, periodic, blocks, min_block_cells, block_cells, placement, &
                                 members, stat)
    type(halyard_group), intent(in) :: group
    type(*), intent(in) :: cells(..)
    type(halyard_grid), intent(out) :: grid
    logical, intent(in), optional :: periodic(:)
    integer, intent(in), optional :: blocks(:), min_block_cells, placement, members(:)
    type(*), intent(in), optional :: block_cells(..)
    integer, intent(out), optional :: stat
    type(halyard_cost) :: no_costs(0)
    call create_with_costs(group, cells, grid, periodic, blocks, min_block_cells, block_cells, placement, members, &
                           stat, no_costs)
  end subroutine

  subroutine create_with_costs(group, cells, grid, periodic, blocks, min_block_cells, block_cells, placement, &
                               members, stat, costs)
    type(halyard_group), intent(in) :: group
    type(*), intent(in) :: cells(..)
    type(halyard_grid), intent(out) :: grid
    logical, intent(in), optional :: periodic(:)
    integer, intent(in), optional :: blocks(:), min_block_cells, placement, members(:)
    type(*), intent(in), optional :: block_cells(..)
    integer, intent(out), optional :: stat
    type(halyard_cost), intent(in) :: costs(:)
    type(grid_options) :: options
    type(c_cost), allocatable, target :: boxes(:)
    integer(c_int), allocatable, target :: listed(:)
    integer :: group_size, status, i

    if (.not. is_made(group, stat)) return
    options%size = c_sizeof(options)
    if (present(periodic)) then
      if (.not. has_size(size(periodic), min(size(cells), 3), 'periodic needs one element for each axis', stat)) return
      options%periodic(:size(periodic)) = merge(1, 0, periodic)
    end if
    if (present(blocks)) then
      if (.not. has_size(size(blocks), min(size(cells), 3), 'blocks needs one element for each axis', stat)) return
      options%blocks(:size(blocks)) = blocks
    end if
    if (present(min_block_cells)) options%min_block_cells = min_block_cells
    if (present(placement)) options%placement = placement
    if (size(costs) > 0) then
      boxes = [(c_cost(costs(i)%first - 1, costs(i)%last, costs(i)%cost), i = 1, size(costs))]
      options%cost_count = size(boxes)
      options%costs = c_loc(boxes)
    end if
    status = c_group_size(handle_of(group), group_size)
    if (present(members) .and. status == HALYARD_OK) then
      if (.not. has_size(size(members), group_size, 'members must list the whole group', stat)) return
      listed = members
      options%members = c_loc(listed)
    end if
    if (status == HALYARD_OK) status = c_grid_create(handle_of(group), options, cells, block_cells, grid%handle)
    call report(status, stat)
  end subroutine

  subroutine halyard_grid_destroy(grid, stat)
    type(halyard_grid), intent(inout) :: grid
    integer, intent(out), optional :: stat
    type(c_ptr) :: handle
    handle = grid%handle
    grid%handle = c_null_ptr
    call report(c_grid_destroy(handle), stat)
  end subroutine

  ! The caller's block, or that of `member`.
  subroutine halyard_grid_block(grid, block, by_name, member, stat)
    type(halyard_grid), intent(in) :: grid
    type(halyard_block), intent(out) :: block
    type(give_the_rest_by_name), intent(in), optional :: by_name
    integer, intent(in), optional :: member
    integer, intent(out), optional :: stat
    type(c_block) :: found
    integer :: status
    if (present(member)) then
      status = c_grid_block_of(grid%handle, member, found)
    else
      status = c_grid_block(grid%handle, found)
    end if
    if (status == HALYARD_OK) block = halyard_block(found%first + 1, found%first + found%cells, found%cells, &
                                                    found%place, found%blocks, found%neighbour)
    call report(status, stat)
  end subroutine

  subroutine block_by_position(grid, block, of_member, stat)
    type(halyard_grid), intent(in) :: grid
    type(halyard_block), intent(out) :: block
    integer, intent(in) :: of_member
    integer, intent(out) :: stat
    call halyard_grid_block(grid, block, member=of_member, stat=stat)
  end subroutine

  subroutine halyard_grid_round_field(grid, field, bits, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field, bits
    integer, intent(out), optional :: stat
    call report(c_grid_round_field(grid%handle, field - 1, bits), stat)
  end subroutine

  subroutine halyard_grid_commit(grid, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(out), optional :: stat
    call report(c_grid_commit(grid%handle), stat)
  end subroutine

  subroutine halyard_grid_bind_step(grid, field, step, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field, step
    integer, intent(out), optional :: stat
    call report(c_grid_bind_step(grid%handle, field - 1, int(step, c_int64_t)), stat)
  end subroutine

  subroutine halyard_grid_wait(grid, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(out), optional :: stat
    call report(c_grid_wait(grid%handle), stat)
  end subroutine

  subroutine halyard_grid_test(grid, done, stat)
    type(halyard_grid), intent(in) :: grid
    logical, intent(out) :: done
    integer, intent(out), optional :: stat
    integer(c_int) :: flag
    flag = 0
    call report(c_grid_test(grid%handle, flag), stat)
    done = flag /= 0
  end subroutine

  ! In these two, only the root needs `whole`. Elsewhere it may be left out, or be empty.
  subroutine halyard_grid_scatter(grid, field, whole, root, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field, root
    type(*), intent(in), optional :: whole(..)
    integer, intent(out), optional :: stat
    call c_grid_scatter(grid%handle, field, whole, root, stat)
  end subroutine

  subroutine halyard_grid_gather(grid, field, whole, root, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field, root
    type(*), intent(inout), optional :: whole(..)
    integer, intent(out), optional :: stat
    call c_grid_gather(grid%handle, field, whole, root, stat)
  end subroutine

  subroutine halyard_grid_read_npy(grid, field, path, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call report(c_grid_read_npy(grid%handle, field - 1, trim(path)//c_null_char), stat)
  end subroutine

  subroutine halyard_grid_write_npy(grid, field, path, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call report(c_grid_write_npy(grid%handle, field - 1, trim(path)//c_null_char), stat)
  end subroutine

  subroutine halyard_grid_regions(grid, interior, boundary, fields, stat)
    type(halyard_grid), intent(in) :: grid
    type(halyard_box), intent(out) :: interior
    type(halyard_box), allocatable, intent(out) :: boundary(:)
    integer, intent(in), optional :: fields(:)
    integer, intent(out), optional :: stat
    call halyard_grid_vector_regions(grid, 1, interior, boundary, fields, stat)
  end subroutine

  subroutine halyard_grid_vector_regions(grid, row_cells, interior, boundary, fields, stat)
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: row_cells
    type(halyard_box), intent(out) :: interior
    type(halyard_box), allocatable, intent(out) :: boundary(:)
    integer, intent(in), optional :: fields(:)
    integer, intent(out), optional :: stat
    type(c_regions) :: found
    integer :: status, i
    if (present(fields)) then  ! the extra 0 keeps an empty list from being passed as NULL, which means every field
      status = c_grid_regions(grid%handle, [fields - 1, 0], size(fields, kind=c_size_t), row_cells, found)
    else
      status = c_grid_regions(grid%handle, count=0_c_size_t, row_cells=row_cells, regions=found)
    end if
    if (status == HALYARD_OK) then
      interior = halyard_box(found%interior%low + 1, found%interior%high)
      boundary = [(halyard_box(found%boundary(i)%low + 1, found%boundary(i)%high), i=1, found%boundary_count)]
    end if
    call report(status, stat)
  end subroutine

  ! For the module's other parts.
  type(c_ptr) function grid_handle(grid)
    type(halyard_grid), intent(in) :: grid
    grid_handle = grid%handle
  end function

  logical function has_size(found, wanted, message, stat)
    integer, intent(in) :: found, wanted
    character(*), intent(in) :: message
    integer, intent(out), optional :: stat
    has_size = found == wanted
    if (.not. has_size) call refuse(HALYARD_BAD_ARRAY, message, stat)
  end function
end module
