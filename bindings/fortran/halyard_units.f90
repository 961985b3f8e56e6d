! Flushing the program's units, which the library asks for at each save: see units.c.
module halyard_units
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: output_unit
  implicit none

contains

  ! Fortran has no list of its units, and those from NEWUNIT have any number, so each is found by its file.
  subroutine flush_unit(descriptor) bind(c, name='halyard_fortran_flush_unit')
    integer(c_int), value :: descriptor
    character(40) :: path
    integer :: unit, status
    if (descriptor == 1) flush (output_unit, iostat=status)  ! which may share its file with the error unit
    write (path, '(a, i0)') '/proc/thread-self/fd/', descriptor
    inquire (file=path, number=unit, iostat=status)
    if (status == 0 .and. unit /= -1) flush (unit, iostat=status)
  end subroutine
end module
