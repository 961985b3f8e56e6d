! Checkpoints. A step is the number of steps that have been completed, so the initial state is step 0.
module halyard_checkpoints
  use halyard_checkpoints_c
  use halyard_grids
  use halyard_groups
  use halyard_descriptions
  use halyard_statuses
  implicit none
  private

  public :: halyard_checkpoint_create, halyard_checkpoint_destroy, halyard_checkpoint_add, halyard_checkpoint_add_grid
  public :: halyard_checkpoint_loop, halyard_checkpoint_step, halyard_checkpoint_restore, halyard_checkpoint_save
  public :: halyard_checkpoint_wait, halyard_checkpoint_get_info, halyard_checkpoint_info, halyard_checkpoint_add_pointer

  integer, parameter, public :: HALYARD_REDUNDANCY_DEFAULT = 0, HALYARD_REDUNDANCY_COPIES = 1, &
                                HALYARD_REDUNDANCY_ERASURE_CODE = 2
  integer, parameter, public :: HALYARD_ORIGIN_START = 0, HALYARD_ORIGIN_MEMORY = 1, HALYARD_ORIGIN_DIRECTORY = 2, &
                                HALYARD_ORIGIN_LOST = 3

  type, bind(c), public :: halyard_checkpoint
    type(c_ptr), private :: handle = c_null_ptr
  end type

  ! The object keeps the address of `array`, so that must be a target or a pointer, and contiguous. It may be a scalar.
  ! halyard_descriptions.F90 says why the forms overlap, and why some take any `name` or `checkpoint`.
  interface halyard_checkpoint_add
    subroutine halyard_checkpoint_add(checkpoint, name, array, stat) bind(c, name='halyard_fortran_checkpoint_add')
      import
      type(halyard_checkpoint), intent(in) :: checkpoint
      type(*), intent(in) :: name(..)
      type(*), intent(inout), target :: array(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
#ifdef GENERICS_OVERLAP
    module procedure add_scalar
#define ADD add_1
#define ARRAY array(:)
#include "add.inc"
#define ADD add_2
#define ARRAY array(:,:)
#include "add.inc"
#define ADD add_3
#define ARRAY array(:,:,:)
#include "add.inc"
#define ADD add_4
#define ARRAY array(:,:,:,:)
#include "add.inc"
#define ADD add_5
#define ARRAY array(:,:,:,:,:)
#include "add.inc"
#define ADD add_6
#define ARRAY array(:,:,:,:,:,:)
#include "add.inc"
#define ADD add_7
#define ARRAY array(:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_8
#define ARRAY array(:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_9
#define ARRAY array(:,:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_10
#define ARRAY array(:,:,:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_11
#define ARRAY array(:,:,:,:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_12
#define ARRAY array(:,:,:,:,:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_13
#define ARRAY array(:,:,:,:,:,:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_14
#define ARRAY array(:,:,:,:,:,:,:,:,:,:,:,:,:,:)
#include "add.inc"
#define ADD add_15
#define ARRAY array(:,:,:,:,:,:,:,:,:,:,:,:,:,:,:)
#include "add.inc"
#endif
  end interface

  ! Adds whichever array a pointer, or an allocatable target, stands for at each save and restore. The variable must last
  ! as long as the object, and keep its shape.
  interface halyard_checkpoint_add_pointer
    module procedure pointer_real32, allocatable_real32
    module procedure pointer_real64, allocatable_real64
    module procedure pointer_complex32, allocatable_complex32
    module procedure pointer_complex64, allocatable_complex64
    module procedure pointer_int32, allocatable_int32
    module procedure pointer_int64, allocatable_int64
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
    type(checkpoint_options) :: options
    character(:), allocatable, target :: c_directory, c_name, c_description, c_program

    if (.not. is_made(group, stat)) return
    options%size = c_sizeof(options)
    call to_c_string(directory, c_directory, options%directory)
    call to_c_string(name, c_name, options%name)
    call to_c_string(description, c_description, options%description)
    call to_c_string(program, c_program, options%program)
    if (present(interval_steps)) options%interval_steps = interval_steps
    if (present(seconds_between_failures)) options%seconds_between_failures = seconds_between_failures
    if (present(redundancy)) options%redundancy = redundancy
    if (present(hosts_lost)) options%hosts_lost = hosts_lost
    ! Off by default: halyard/checkpoint.h says why, and when to turn it on.
    if (present(start_again_if_lost)) options%start_again_if_lost = merge(1, 0, start_again_if_lost)
    if (options%interval_steps < 0) then
      call refuse(HALYARD_INVALID_ARGUMENT, 'interval_steps must not be negative', stat)
    else
      call report(c_checkpoint_create(handle_of(group), options, checkpoint%handle), stat)
    end if
  end subroutine

  subroutine halyard_checkpoint_destroy(checkpoint, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(out), optional :: stat
    call report(c_checkpoint_destroy(checkpoint%handle), stat)
  end subroutine

#ifdef GENERICS_OVERLAP
  subroutine add_scalar(checkpoint, name, array, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    class(*), intent(inout), target :: array
    integer, intent(out), optional :: stat
    interface
      subroutine c_add(checkpoint, name, array, stat) bind(c, name='halyard_fortran_checkpoint_add')
        import
        type(halyard_checkpoint), intent(in) :: checkpoint
        character(*, c_char), intent(in) :: name
        type(description), intent(in) :: array
        integer(c_int), intent(out), optional :: stat
      end subroutine
    end interface
    call c_add(checkpoint, name, described_scalar(array), stat)
  end subroutine
#endif

#define ELEMENT_TYPE real(c_float)
#define ADD_POINTER pointer_real32
#define ADD_ALLOCATABLE allocatable_real32
#include "add_pointer.inc"

#define ELEMENT_TYPE real(c_double)
#define ADD_POINTER pointer_real64
#define ADD_ALLOCATABLE allocatable_real64
#include "add_pointer.inc"

#define ELEMENT_TYPE complex(c_float_complex)
#define ADD_POINTER pointer_complex32
#define ADD_ALLOCATABLE allocatable_complex32
#include "add_pointer.inc"

#define ELEMENT_TYPE complex(c_double_complex)
#define ADD_POINTER pointer_complex64
#define ADD_ALLOCATABLE allocatable_complex64
#include "add_pointer.inc"

#define ELEMENT_TYPE integer(c_int32_t)
#define ADD_POINTER pointer_int32
#define ADD_ALLOCATABLE allocatable_int32
#include "add_pointer.inc"

#define ELEMENT_TYPE integer(c_int64_t)
#define ADD_POINTER pointer_int64
#define ADD_ALLOCATABLE allocatable_int64
#include "add_pointer.inc"

  subroutine halyard_checkpoint_add_grid(checkpoint, grid, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    type(halyard_grid), intent(in) :: grid
    integer, intent(out), optional :: stat
    call report(c_checkpoint_add_grid(checkpoint%handle, grid_handle(grid)), stat)
  end subroutine

  ! The condition of a DO WHILE. The body leaves its first failure in `stat`, which is not optional here.
  logical function halyard_checkpoint_loop(checkpoint, stat, step) result(goes_on)
    type(halyard_checkpoint), intent(in) :: checkpoint
    integer, intent(inout) :: stat
    integer, intent(inout) :: step
    integer(c_int64_t) :: c_step
    integer :: status, outcome
    goes_on = .false.
    status = c_checkpoint_check(checkpoint%handle)
    if (status /= HALYARD_OK) then
      call report(status, stat)
      return
    end if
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
    status = c_checkpoint_check(checkpoint%handle)
    if (status == HALYARD_OK) status = c_checkpoint_restore(checkpoint%handle, c_step)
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
