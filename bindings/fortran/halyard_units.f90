! What the library asks of the program's units: see units.c.
module halyard_units
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  use halyard_runtime
  implicit none

  type :: file_name
    character(:), allocatable :: text
  end type

  interface
    logical(c_bool) function c_is_line_open(descriptor, length) bind(c, name='halyard_fortran_is_line_open')
      import
      integer(c_int), value :: descriptor
      integer(c_int64_t), value :: length
    end function
  end interface

contains

  ! Fortran has no list of its units, and those from NEWUNIT have any number, so each is found by its file.
  ! The result is as in checkpoint/files/flush.h.
  integer(c_int) function flush_unit(descriptor, is_only_thread) result(flushed) bind(c, name='halyard_fortran_flush_unit')
    integer(c_int), value :: descriptor
    logical(c_bool), value :: is_only_thread
    integer, parameter :: UNKNOWN = 0, YES = 1, SEQUENTIAL = 2, NO = 3
    character(40) :: path
    character(3) :: asynchronous, access, form
    integer :: unit, status
    integer(c_int64_t) :: bytes, position
    flushed = UNKNOWN
    if (descriptor == 1) then  ! which may share its file with the error unit
      flush (output_unit, iostat=status)
      return
    end if
    write (path, '(a, i0)') '/proc/thread-self/fd/', descriptor
    inquire (file=path, number=unit, asynchronous=asynchronous, access=access, form=form, iostat=status)
    if (.not. IS_GFORTRAN) then  ! see unit_of; only gfortran has the faults that the rest avoids
      unit = unit_of(trim(path))
      if (unit == -1) return
      inquire (unit, access=access, iostat=status)
      flush (unit, iostat=status)
      flushed = merge(merge(SEQUENTIAL, YES, access == 'SEQ'), NO, status == 0)
      return
    end if
    if (status /= 0 .or. unit == -1) return
    flushed = merge(SEQUENTIAL, YES, access == 'SEQ')
    ! By now another thread may have closed it, and gfortran crashes on a number that a write to a string has taken since.
    ! But it flushes a unit to tell its file's size, which needs no number. That leaves out asynchronous writes, and a text
    ! stream's unfinished line.
    if (unit >= 0 .or. is_only_thread) then
      flush (unit, iostat=status)
    else if (asynchronous == 'YES') then
      flushed = NO
    else
      inquire (file=path, size=bytes, pos=position, iostat=status)
      if (access//form == 'STRFOR' .and. position /= bytes + 1) flushed = NO
    end if
  end function

  subroutine flush_own_unit(unit) bind(c, name='halyard_fortran_flush_own_unit')
    integer(c_int), value :: unit
    integer :: status
    flush (unit, iostat=status)
  end subroutine

  subroutine flush_named_unit(address) bind(c, name='halyard_fortran_flush_named_unit')
    type(c_ptr), value :: address
    type(file_name), pointer :: name
    integer :: unit, status
    call c_f_pointer(address, name)
    unit = unit_of(name%text)
    if (unit /= -1) flush (unit, iostat=status)
  end subroutine

  ! The file has gone back to `offset` bytes. The runtime remembers its position, its length, and whether a line is open.
  subroutine seek_unit(unit, offset) bind(c, name='halyard_fortran_seek_unit')
    integer(c_int), value :: unit
    integer(c_int64_t), value :: offset
    character(3) :: access, form
    integer :: status
    inquire (unit, access=access, form=form)
    if (form == 'FOR') then  ! ends any open line, beyond the noted bytes
      call seek_descriptor(unit, offset)
      write (unit, '()', iostat=status)
      flush (unit, iostat=status)
      if (access == 'STR') endfile (unit, iostat=status)  ! the first one reads to the end of a line
    end if
    call seek_descriptor(unit, offset)
    endfile (unit, iostat=status)
    if (access == 'SEQ') backspace (unit, iostat=status)
    ! A stream counts its position apart from its offset. A text's is set by a read, since a write would begin a line.
    if (access//form == 'STRFOR') read (unit, '()', advance='no', pos=offset + 1, iostat=status)
    if (access//form == 'STRUNF') write (unit, pos=offset + 1, iostat=status)
    call seek_descriptor(unit, offset)
    if (form /= 'FOR') return
    if (c_is_line_open(descriptor_of(unit), offset)) write (unit, '(a)', advance='no', iostat=status) ''
  end subroutine
end module
