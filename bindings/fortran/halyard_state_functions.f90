! State that a pair of the program's subroutines saves and restores. A `stat` other than 0 fails the checkpoint's call.
module halyard_state_functions
  use, intrinsic :: iso_c_binding
  use halyard_checkpoints, only: halyard_checkpoint
  use halyard_statuses
  implicit none
  private

  public :: halyard_checkpoint_add_functions

  abstract interface
    subroutine saving(bytes, stat)
      import
      integer(c_int8_t), allocatable, intent(out) :: bytes(:)
      integer, intent(out) :: stat
    end subroutine
    subroutine restoring(bytes, stat)
      import
      integer(c_int8_t), intent(in) :: bytes(:)
      integer, intent(out) :: stat
    end subroutine
  end interface

  type :: pair
    procedure(saving), pointer, nopass :: save
    procedure(restoring), pointer, nopass :: restore
  end type

  interface
    integer(c_int) function c_add(checkpoint, name, save, restore, context, release) &
        bind(c, name='halyard_private_checkpoint_add_functions')
      import
      type(c_ptr), value :: checkpoint, context
      character(kind=c_char), intent(in) :: name(*)
      type(c_funptr), value :: save, restore, release
    end function
    integer(c_int) function c_write(writer, data, bytes) bind(c, name='halyard_state_write')
      import
      type(c_ptr), value :: writer
      integer(c_int8_t), intent(in) :: data(*)
      integer(c_size_t), value :: bytes
    end function
  end interface

contains

  subroutine halyard_checkpoint_add_functions(checkpoint, name, save, restore, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    procedure(saving) :: save
    procedure(restoring) :: restore
    integer, intent(out), optional :: stat
    type(pair), pointer :: both
    allocate (both)
    both%save => save
    both%restore => restore
    call report(c_add(transfer(checkpoint, c_null_ptr), trim(name)//c_null_char, c_funloc(call_save), &
                      c_funloc(call_restore), c_loc(both), c_funloc(release)), stat)
  end subroutine

  integer(c_int) function call_save(context, writer) result(stat) bind(c, name='halyard_fortran_call_save')
    type(c_ptr), value :: context, writer
    type(pair), pointer :: both
    integer(c_int8_t), allocatable :: bytes(:)
    call c_f_pointer(context, both)
    call both%save(bytes, stat)
    if (stat == 0 .and. allocated(bytes)) stat = c_write(writer, bytes, size(bytes, kind=c_size_t))
  end function

  integer(c_int) function call_restore(context, bytes, count) result(stat) bind(c, name='halyard_fortran_call_restore')
    type(c_ptr), value :: context
    integer(c_size_t), value :: count
    integer(c_int8_t), intent(in) :: bytes(count)
    type(pair), pointer :: both
    call c_f_pointer(context, both)
    call both%restore(bytes, stat)
  end function

  subroutine release(context) bind(c, name='halyard_fortran_release_functions')
    type(c_ptr), value :: context
    type(pair), pointer :: both
    call c_f_pointer(context, both)
    deallocate (both)
  end subroutine
end module
