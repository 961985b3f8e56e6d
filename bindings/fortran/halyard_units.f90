! Flushing the program's units, which the library asks for at each save: see units.c.
module halyard_units
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, output_unit
  implicit none

contains

  ! Fortran has no list of its units, and those from NEWUNIT have any number, so each is found by its file.
  subroutine flush_unit(descriptor) bind(c, name='halyard_fortran_flush_unit')
    integer(c_int), value :: descriptor
    integer, parameter :: LOOKS = 200
    character(40) :: path
    character(3) :: asynchronous, access, form
    integer :: unit, later, look, status
    integer(c_int64_t) :: bytes
    if (descriptor == 1) flush (output_unit, iostat=status)  ! which may share its file with the error unit
    write (path, '(a, i0)') '/proc/thread-self/fd/', descriptor
    inquire (file=path, number=unit, asynchronous=asynchronous, access=access, form=form, iostat=status)
    if (status /= 0 .or. unit == -1) return
    ! By now another thread may have closed it, and gfortran crashes on a number that a write to a string has taken since.
    ! But it flushes a unit to tell its file's size, which needs no number. That leaves out asynchronous writes, and a text
    ! stream's unfinished line, so such a unit is first seen to last.
    if (index(compiler_version(), 'GCC') == 1 .and. asynchronous /= 'YES' .and. access//form /= 'STRFOR') then
      inquire (file=path, size=bytes, iostat=status)
      return
    end if
    do look = 1, merge(LOOKS, 0, unit < 0)
      inquire (file=path, number=later, iostat=status)
      if (status /= 0 .or. later /= unit) return
    end do
    flush (unit, iostat=status)
  end subroutine
end module
