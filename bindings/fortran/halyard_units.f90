! Flushing the program's units, which the library asks for at each save: see units.c.
module halyard_units
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, output_unit
  implicit none

contains

  ! Fortran has no list of its units, and those from NEWUNIT have any number, so each is found by its file.
  ! It returns false if the unit can be flushed only while the other threads rest.
  logical(c_bool) function flush_unit(descriptor, do_others_rest) result(is_done) bind(c, name='halyard_fortran_flush_unit')
    integer(c_int), value :: descriptor
    logical(c_bool), value :: do_others_rest
    character(40) :: path
    character(3) :: asynchronous, access, form
    integer :: unit, status
    integer(c_int64_t) :: bytes
    is_done = .true.
    if (descriptor == 1) flush (output_unit, iostat=status)  ! which may share its file with the error unit
    write (path, '(a, i0)') '/proc/thread-self/fd/', descriptor
    inquire (file=path, number=unit, asynchronous=asynchronous, access=access, form=form, iostat=status)
    if (status /= 0 .or. unit == -1) return
    ! By now another thread may have closed it, and gfortran crashes on a number that a write to a string has taken since.
    ! But it flushes a unit to tell its file's size, which needs no number. That leaves out asynchronous writes, and a text
    ! stream's unfinished line.
    if (index(compiler_version(), 'GCC') == 1) then
      if (asynchronous /= 'YES') inquire (file=path, size=bytes, iostat=status)
      if (asynchronous /= 'YES' .and. access//form /= 'STRFOR') return
      is_done = unit >= 0 .or. do_others_rest
    end if
    if (is_done) flush (unit, iostat=status)
  end function
end module
