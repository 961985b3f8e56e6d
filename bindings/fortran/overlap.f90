! Compiles only if a generic may have these overlapping forms, and a call takes the last one listed that fits it.
module overlap
  implicit none
  type handle
    integer :: number
  end type
  type other
    integer :: number
  end type

  interface chosen
    module procedure anything, scalar, array, numbers
  end interface

contains

  type(handle) function anything(object, name, data)
    type(handle) :: object
    type(*) :: name(..), data(..)
    anything = object
  end function

  logical function scalar(object, name, data)
    type(handle) :: object
    character(*) :: name
    class(*) :: data
    scalar = .true.
  end function

  type(other) function array(object, name, data)
    type(handle) :: object(..)
    character(*) :: name
    class(*) :: data(:)
    array = other(0)
  end function

  character function numbers(object, name, data)
    type(handle) :: object
    character(*) :: name
    real :: data(..)
    numbers = ' '
  end function
end module

program probe
  use overlap
  implicit none
  type(handle) :: object = handle(0)
  type(other) :: for_an_array
  character :: for_numbers
  if (chosen(object, '', object)) for_an_array = chosen(object, '', [object])
  for_numbers = chosen(object, '', 1.0)//chosen(object, '', [1.0])
end program
