! What the standard does not say about units, and compilers do differently.
module halyard_runtime
  use, intrinsic :: iso_c_binding
  implicit none
  private

  public :: unit_of, descriptor_of, seek_descriptor

#ifdef __GFORTRAN__
  logical, parameter, public :: IS_GFORTRAN = .true.
#else
  logical, parameter, public :: IS_GFORTRAN = .false.

  interface
    logical(c_bool) function is_same_file(one, other) bind(c, name='halyard_fortran_is_same_file')
      import
      character(kind=c_char), intent(in) :: one(*), other(*)
    end function
  end interface
#endif

contains

#ifndef __GFORTRAN__
  ! The unit that has the file open, or -1. flang's INQUIRE compares only the spelling, so the likely units are asked too.
  integer function unit_of(path) result(unit)
    character(*), intent(in) :: path
    character(4096) :: name
    logical :: is_open, has_name
    integer :: status
    inquire (file=path, number=unit, iostat=status)
    if (status == 0 .and. unit /= -1) return
    do unit = -1024, 9999
      if (unit == -1) cycle
      inquire (unit, opened=is_open, named=has_name, iostat=status)
      if (status /= 0 .or. .not. (is_open .and. has_name)) cycle
      inquire (unit, name=name, iostat=status)
      if (status == 0 .and. is_same_file(path//c_null_char, trim(name)//c_null_char)) return
    end do
    unit = -1
  end function
#else
  integer function unit_of(path) result(unit)
    character(*), intent(in) :: path
    integer :: status
    inquire (file=path, number=unit, iostat=status)
    if (status /= 0) unit = -1
  end function
#endif

  ! These two serve only units that were adopted.
  integer function descriptor_of(unit)
    integer, intent(in) :: unit
#ifdef __GFORTRAN__
    descriptor_of = fnum(unit)
#else
    descriptor_of = -1
#endif
  end function

  subroutine seek_descriptor(unit, offset)
    integer, intent(in) :: unit
    integer(c_int64_t), intent(in) :: offset
#ifdef __GFORTRAN__
    integer :: status
    call fseek(unit, offset, 0, status)
#endif
  end subroutine
end module
