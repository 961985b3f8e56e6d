! Flushing the program's units, which the library asks for at each save: see units.c.
module halyard_units
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, output_unit
  implicit none

contains

  ! Fortran has no list of its units, and those from NEWUNIT have any number, so each is found by its file.
  subroutine flush_unit(descriptor) bind(c, name='halyard_fortran_flush_unit')
    integer(c_int), value :: descriptor
    character(40) :: path
    character :: asynchronous
    integer :: unit, status
    integer(c_int64_t) :: bytes
    if (descriptor == 1) flush (output_unit, iostat=status)  ! which may share its file with the error unit
    write (path, '(a, i0)') '/proc/thread-self/fd/', descriptor
    inquire (file=path, number=unit, asynchronous=asynchronous, iostat=status)
    if (status /= 0 .or. unit == -1) return
    ! By now another thread may have closed it, and gfortran crashes on a number that a write to a string has taken since.
    ! But it flushes a unit to tell its file's size, which needs no number. That alone waits for no asynchronous write.
    if (index(compiler_version(), 'GCC') == 1 .and. asynchronous /= 'Y') then
      inquire (file=path, size=bytes, iostat=status)
    else
      flush (unit, iostat=status)
    end if
  end subroutine
end module
