! Output files that go back with the checkpoint. See halyard/file.h.
module halyard_files
  use, intrinsic :: iso_c_binding
  use halyard_runtime
  use halyard_statuses
  use halyard_units, only: file_name
  implicit none
  private

  public :: halyard_file_open, halyard_file_close, halyard_file_add, halyard_file_remove, halyard_file_ignore

  integer, parameter, public :: HALYARD_EXIT_FILE_IN_DOUBT = 65

  abstract interface
    ! Returns 0, or an errno.
    integer function flush_function()
    end function

    integer(c_int) function call_on_path(path) bind(c)
      import
      character(kind=c_char), intent(in) :: path(*)
    end function
  end interface

  procedure(call_on_path), bind(c, name='halyard_file_remove') :: c_file_remove
  procedure(call_on_path), bind(c, name='halyard_file_ignore') :: c_file_ignore

  interface
    integer(c_int) function c_empty_file() bind(c, name='halyard_fortran_empty_file')
      import
    end function

    subroutine c_close(descriptor) bind(c, name='close')
      import
      integer(c_int), value :: descriptor
    end subroutine

    integer(c_int) function c_adopt_unit(path, descriptor, unit) bind(c, name='halyard_fortran_adopt_unit')
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: descriptor, unit
    end function

    integer(c_int) function c_flush_unit(unit) bind(c, name='halyard_fortran_try_flush')
      import
      integer(c_int), value :: unit
    end function

    integer(c_int) function c_file_release(descriptor, error) bind(c, name='halyard_private_file_close')
      import
      integer(c_int), value :: descriptor, error
    end function

    integer(c_int) function c_add_named_unit(path, name) bind(c, name='halyard_fortran_add_named_unit')
      import
      character(kind=c_char), intent(in) :: path(*)
      type(c_ptr), value :: name
    end function

    integer(c_int) function c_file_add(path, flush, argument) bind(c, name='halyard_file_add')
      import
      character(kind=c_char), intent(in) :: path(*)
      type(c_funptr), value :: flush, argument
    end function
  end interface

contains

  ! As OPEN with STATUS='REPLACE', and its arguments are OPEN's. Give `unit` or `newunit`. Write it from start to end.
  subroutine halyard_file_open(unit, file, newunit, access, form, recl, stat)
    integer, intent(in), optional :: unit, recl
    character(*), intent(in) :: file
    integer, intent(out), optional :: newunit, stat
    character(*), intent(in), optional :: access, form
    character(256) :: message
    integer :: opened, status

    if (present(unit) .eqv. present(newunit)) then
      call refuse(HALYARD_INVALID_ARGUMENT, 'give either unit or newunit', stat)
      return
    end if
    if (.not. IS_GFORTRAN) then
      call refuse(HALYARD_INVALID_ARGUMENT, 'halyard_file_open needs gfortran; use OPEN and halyard_file_add', stat)
      return
    end if
    call open_empty_file(unit, access, form, recl, opened, status, message)
    if (status /= 0) then
      call refuse(HALYARD_INVALID_ARGUMENT, "cannot open '"//trim(file)//"': "//trim(message), stat)
      return
    end if
    status = c_adopt_unit(trim(file)//c_null_char, descriptor_of(opened), opened)
    if (status /= HALYARD_OK) close (opened)
    if (present(newunit)) newunit = opened
    call report(status, stat)
  end subroutine

  ! The runtime would cut a file that it has found to be longer. The library then leads the descriptor to the real one.
  subroutine open_empty_file(unit, access, form, recl, opened, status, message)
    integer, intent(in), optional :: unit, recl
    character(*), intent(in), optional :: access, form
    integer, intent(out) :: opened, status
    character(*), intent(out) :: message
    character(40) :: path, its_access, its_form
    integer :: descriptor

    its_access = 'sequential'
    if (present(access)) its_access = access
    its_form = merge('formatted  ', 'unformatted', scan(its_access(2:2), 'eE') == 1)
    if (present(form)) its_form = form
    if (scan(its_access(1:1), 'sS') /= 1) then
      status = 1
      message = 'the access must be sequential or stream; open a direct file yourself, and call halyard_file_add'
      return
    end if
    descriptor = c_empty_file()
    write (path, '(a, i0)') '/proc/thread-self/fd/', descriptor
    if (present(unit)) opened = unit
    if (present(unit) .and. present(recl)) then
      open (opened, file=path, access=its_access, form=its_form, recl=recl, iostat=status, iomsg=message)
    else if (present(unit)) then
      open (opened, file=path, access=its_access, form=its_form, iostat=status, iomsg=message)
    else if (present(recl)) then
      open (newunit=opened, file=path, access=its_access, form=its_form, recl=recl, iostat=status, iomsg=message)
    else
      open (newunit=opened, file=path, access=its_access, form=its_form, iostat=status, iomsg=message)
    end if
    call c_close(descriptor)
  end subroutine

  ! A plain CLOSE does as well, but the file is then complete only after the next save, or at the end of the loop.
  subroutine halyard_file_close(unit, stat)
    integer, intent(in) :: unit
    integer, intent(out), optional :: stat
    integer :: descriptor, status
    descriptor = descriptor_of(unit)
    status = c_flush_unit(unit)
    close (unit)  ! which may end a line
    call report(c_file_release(descriptor, status), stat)
  end subroutine

  ! Each save calls `flush`. With none, it flushes the unit that has the file open, if there is one.
  subroutine halyard_file_add(file, flush, stat)
    character(*), intent(in) :: file
    procedure(flush_function), optional :: flush
    integer, intent(out), optional :: stat
    type(file_name), pointer :: name
    if (present(flush)) then
      call report(c_file_add(trim(file)//c_null_char, c_funloc(run_flush), c_funloc(flush)), stat)
    else
      allocate (name, source=file_name(trim(file)))
      call report(c_add_named_unit(name%text//c_null_char, c_loc(name)), stat)
    end if
  end subroutine

  integer(c_int) function run_flush(address) bind(c, name='')
    type(c_funptr), value :: address
    procedure(flush_function), pointer :: flush
    call c_f_procpointer(address, flush)
    run_flush = flush()
  end function

  subroutine halyard_file_remove(file, stat)
    character(*), intent(in) :: file
    integer, intent(out), optional :: stat
    call report(c_file_remove(trim(file)//c_null_char), stat)
  end subroutine

  subroutine halyard_file_ignore(pattern, stat)
    character(*), intent(in) :: pattern
    integer, intent(out), optional :: stat
    call report(c_file_ignore(trim(pattern)//c_null_char), stat)
  end subroutine
end module
