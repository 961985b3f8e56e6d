! Checkpoints. A step is the number of steps that have been completed, so the initial state is step 0.
module halyard_checkpoints
  use halyard_checkpoints_c
  use halyard_grids
  use halyard_grids_c, only: c_box
  use halyard_groups
  use halyard_statuses
  implicit none
  private

  public :: halyard_checkpoint_create, halyard_checkpoint_destroy, halyard_checkpoint_add_grid
  public :: halyard_checkpoint_loop, halyard_checkpoint_step, halyard_checkpoint_restore, halyard_checkpoint_save
  public :: halyard_checkpoint_wait, halyard_checkpoint_get_info, halyard_checkpoint_info
  public :: halyard_checkpoint_add_input, halyard_checkpoint_track, halyard_checkpoint_changed
  public :: halyard_checkpoint_mark_field, halyard_checkpoint_mark_cells, halyard_checkpoint_mark_alike
  public :: halyard_checkpoint_mark_empty, halyard_checkpoint_mark_repeatable
  public :: halyard_checkpoint_mark_field_alike

  integer, parameter, public :: HALYARD_REDUNDANCY_DEFAULT = 0, HALYARD_REDUNDANCY_COPIES = 1, &
                                HALYARD_REDUNDANCY_ERASURE_CODE = 2
  integer, parameter, public :: HALYARD_ORIGIN_START = 0, HALYARD_ORIGIN_MEMORY = 1, HALYARD_ORIGIN_DIRECTORY = 2, &
                                HALYARD_ORIGIN_LOST = 3

  type, bind(c), public :: halyard_checkpoint
    type(c_ptr), private :: handle = c_null_ptr
  end type

  ! One more argument of the first would break the programs that are linked with it.
  interface halyard_checkpoint_create
    module procedure halyard_checkpoint_create, create_with_interval
  end interface

  interface
    ! A save then copies the array of that name only where halyard_checkpoint_changed has said.
    subroutine halyard_checkpoint_track(checkpoint, name, stat) bind(c, name='halyard_fortran_checkpoint_track')
      import
      type(halyard_checkpoint), intent(in) :: checkpoint
      character(*, c_char), intent(in) :: name
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

contains

  ! The optional arguments are the fields of halyard_checkpoint_options. A blank string counts as an absent one.
  subroutine halyard_checkpoint_create(group, checkpoint, directory, name, description, program, interval_steps, &
                                       seconds_between_failures, redundancy, hosts_lost, start_again_if_lost, stat)
    type(halyard_group), intent(in) :: group
    type(halyard_checkpoint), intent(out) :: checkpoint
    character(*), intent(in), optional :: directory, name, description, program
    integer, intent(in), optional :: interval_steps, seconds_between_failures, redundancy, hosts_lost
    logical, intent(in), optional :: start_again_if_lost
    integer, intent(out), optional :: stat

    call create_with_interval(group, checkpoint, 0, directory, name, description, program, interval_steps, &
                              seconds_between_failures, redundancy, hosts_lost, start_again_if_lost, stat)
  end subroutine

  subroutine create_with_interval(group, checkpoint, directory_interval_steps, directory, name, description, program, &
                                  interval_steps, seconds_between_failures, redundancy, hosts_lost, start_again_if_lost, stat)
    type(halyard_group), intent(in) :: group
    type(halyard_checkpoint), intent(out) :: checkpoint
    integer, intent(in) :: directory_interval_steps
    character(*), intent(in), optional :: directory, name, description, program
    integer, intent(in), optional :: interval_steps, seconds_between_failures, redundancy, hosts_lost
    logical, intent(in), optional :: start_again_if_lost
    integer, intent(out), optional :: stat
    type(checkpoint_options) :: options
    character(:), allocatable, target :: c_directory, c_name, c_description, c_program

    if (.not. is_made(group, stat)) return
    options%size = c_sizeof(options)
    call to_c_string(directory, c_directory, options%directory)
    call to_c_string(name, c_name, options%name)
    call to_c_string(description, c_description, options%description)
    call to_c_string(program, c_program, options%program)
    if (present(interval_steps)) options%interval_steps = interval_steps
    options%directory_interval_steps = directory_interval_steps
    if (present(seconds_between_failures)) options%seconds_between_failures = seconds_between_failures
    if (present(redundancy)) options%redundancy = redundancy
    if (present(hosts_lost)) options%hosts_lost = hosts_lost
    ! Off by default: halyard/checkpoint.h says why, and when to turn it on.
    if (present(start_again_if_lost)) options%start_again_if_lost = merge(1, 0, start_again_if_lost)
    if (options%interval_steps < 0) then
      call refuse(HALYARD_INVALID_ARGUMENT, 'interval_steps must not be negative', stat)
    else if (directory_interval_steps < 0) then
      call refuse(HALYARD_INVALID_ARGUMENT, 'directory_interval_steps must not be negative', stat)
    else
      call report(c_checkpoint_create(handle_of(group), options, checkpoint%handle), stat)
    end if
  end subroutine

  subroutine halyard_checkpoint_destroy(checkpoint, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(out), optional :: stat
    call report(c_checkpoint_destroy(checkpoint%handle), stat)
  end subroutine

  subroutine halyard_checkpoint_add_grid(checkpoint, grid, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    type(halyard_grid), intent(in) :: grid
    integer, intent(out), optional :: stat
    call report(c_checkpoint_add_grid(checkpoint%handle, grid_handle(grid)), stat)
  end subroutine

  subroutine halyard_checkpoint_add_input(checkpoint, path, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat
    call report(c_checkpoint_add_input(checkpoint%handle, trim(path)//c_null_char), stat)
  end subroutine

  subroutine halyard_checkpoint_mark_field(checkpoint, name, grid, field, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    integer, intent(out), optional :: stat
    call report(c_checkpoint_mark_field(checkpoint%handle, trim(name)//c_null_char, grid_handle(grid), field - 1), stat)
  end subroutine

  subroutine halyard_checkpoint_mark_field_alike(checkpoint, name, grid, field, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    type(halyard_grid), intent(in) :: grid
    integer, intent(in) :: field
    integer, intent(out), optional :: stat
    call report(c_checkpoint_mark_field_alike(checkpoint%handle, trim(name)//c_null_char, grid_handle(grid), &
                                              field - 1), stat)
  end subroutine

  ! The boxes are in global indices, which count from 1.
  subroutine halyard_checkpoint_mark_cells(checkpoint, name, grid, boxes, value_bytes, rows, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    type(halyard_grid), intent(in) :: grid
    type(halyard_box), intent(in) :: boxes(:)
    integer, intent(in) :: value_bytes, rows
    integer, intent(out), optional :: stat
    integer :: i
    call report(c_checkpoint_mark_cells(checkpoint%handle, trim(name)//c_null_char, grid_handle(grid), &
                                        [(c_box(boxes(i)%first - 1, boxes(i)%last), i=1, size(boxes))], &
                                        size(boxes, kind=c_size_t), int(value_bytes, c_size_t), int(rows, c_size_t)), stat)
  end subroutine

  subroutine halyard_checkpoint_mark_alike(checkpoint, name, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat
    call report(c_checkpoint_mark_alike(checkpoint%handle, trim(name)//c_null_char), stat)
  end subroutine

  subroutine halyard_checkpoint_mark_repeatable(checkpoint, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(out), optional :: stat
    call report(c_checkpoint_mark_repeatable(checkpoint%handle), stat)
  end subroutine

  ! With no name, all that has been added so far is empty at the start.
  subroutine halyard_checkpoint_mark_empty(checkpoint, name, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in), optional :: name
    integer, intent(out), optional :: stat
    if (present(name)) then
      call report(c_checkpoint_mark_empty(checkpoint%handle, trim(name)//c_null_char), stat)
    else
      call report(c_checkpoint_mark_empty(checkpoint%handle), stat)
    end if
  end subroutine

  ! `section` is the part of a tracked array that has been written, such as snapshots(:, :, k). The compiler passes a copy
  ! of cells%p, which the library refuses.
  subroutine halyard_checkpoint_changed(checkpoint, section, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    type(*), intent(in), target :: section(..)
    integer, intent(out), optional :: stat
    call c_checkpoint_changed(checkpoint%handle, section, stat)
  end subroutine

  ! The condition of a DO WHILE. The body leaves its first failure in `stat`, which is not optional here.
  logical function halyard_checkpoint_loop(checkpoint, stat, step) result(goes_on)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(inout) :: stat
    integer, intent(inout) :: step
    integer(c_int64_t) :: c_step
    integer :: status, outcome
    c_step = 0
    outcome = stat
    status = stat
    goes_on = c_checkpoint_loop(checkpoint%handle, status, c_step) /= 0
    if (goes_on) then
      step = int(c_step)
      stat = HALYARD_OK
    else if (status /= outcome .or. status == HALYARD_PEER_FAILED) then
      ! If the loop has ended with the body's own failure, that failure's message is the one to keep.
      call report(status, stat)
    end if
  end function

  subroutine halyard_checkpoint_step(checkpoint, step, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(in) :: step
    integer, intent(out), optional :: stat
    call report(c_checkpoint_step(checkpoint%handle, int(step, c_int64_t)), stat)
  end subroutine

  subroutine halyard_checkpoint_restore(checkpoint, step, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(inout) :: step
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: c_step
    integer :: status
    c_step = 0
    status = c_checkpoint_restore(checkpoint%handle, c_step)
    if (status == HALYARD_OK) step = int(c_step)
    call report(status, stat)
  end subroutine

  subroutine halyard_checkpoint_save(checkpoint, step, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(in) :: step
    integer, intent(out), optional :: stat
    call report(c_checkpoint_save(checkpoint%handle, int(step, c_int64_t)), stat)
  end subroutine

  subroutine halyard_checkpoint_wait(checkpoint, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(out), optional :: stat
    call report(c_checkpoint_wait(checkpoint%handle), stat)
  end subroutine

  subroutine halyard_checkpoint_get_info(checkpoint, info, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    type(halyard_checkpoint_info), intent(out) :: info
    integer, intent(out), optional :: stat
    info%size = c_sizeof(info)
    call report(c_checkpoint_get_info(checkpoint%handle, info), stat)
  end subroutine

  ! `address` stays null if `text` is absent or blank.
  subroutine to_c_string(text, storage, address)
    character(*), intent(in), optional :: text
    character(:), allocatable, target, intent(inout) :: storage
    type(c_ptr), intent(inout) :: address
    if (.not. present(text)) return
    if (len_trim(text) == 0) return
    storage = trim(text)//c_null_char
    address = c_loc(storage)
  end subroutine
end module
