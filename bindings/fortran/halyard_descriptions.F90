! Describes an argument of any type to C. gfortran 12 has no form of dummy that is right for every argument:
!
!   type(*), bind(c)   never a copy, so its address may be kept; but a section of a pointer to cells%p has the wrong address
!   type(*)            always the right elements, if need be in a copy; but only the declared type of a polymorphic scalar
!   class(*)           the dynamic type, and what its components are; but cells%p has the wrong address
!
! So some calls have several. The standard forbids that in one generic, but gfortran looks no further once one form has more
! dummies of some type than another, and takes the last that fits. That is why, in some forms, another dummy accepts more than
! it needs to. overlap.f90 tries it out, and without GENERICS_OVERLAP each call has only its first form.
module halyard_descriptions
  use, intrinsic :: iso_c_binding
  implicit none
  private

  public :: described, c_identity
#ifdef GENERICS_OVERLAP
  public :: described_scalar, number_in
#endif

  ! A Description of components.h. The C functions take it wherever they take an array.
  type, bind(c), public :: description
    integer(c_int64_t), private :: words(104)
  end type

  interface
    ! It gives a C function that returns its argument. Called as a Fortran one, that shows what bind(c) would copy or forbid.
    type(c_funptr) function c_identity() bind(c, name='halyard_fortran_identity')
      import
    end function

    type(description) function c_describe(array, own_descriptor) bind(c, name='halyard_fortran_describe')
      import
      type(*), intent(in), target :: array(..)
      type(c_ptr), value :: own_descriptor
    end function

    type(description) function c_describe_polymorphic(container, rank) bind(c, name='halyard_fortran_describe_polymorphic')
      import
      type(c_ptr), value :: container
      integer(c_int), value :: rank
    end function
  end interface

contains

  ! C may write to `array` through the result.
  type(description) function described(array)
    type(*), target :: array(..)
#ifdef __GFORTRAN__
    abstract interface
      type(c_ptr) function address_of(variable)
        import
        type(*), target :: variable(..)
      end function
    end interface
    procedure(address_of), pointer :: descriptor_of
    call c_f_procpointer(c_identity(), descriptor_of)
    described = c_describe(array, descriptor_of(array))
#else
    described = c_describe(array, c_null_ptr)
#endif
  end function

#ifdef GENERICS_OVERLAP
#define INTRINSIC(T) type is (T); described_scalar = c_describe(scalar, c_null_ptr)

  type(description) function described_scalar(scalar)
    class(*), target :: scalar
    abstract interface
      type(c_ptr) function address_of(variable)
        import
        class(*), target :: variable
      end function
    end interface
    procedure(address_of), pointer :: container_of
    select type (scalar)
      INTRINSIC(integer(1))
      INTRINSIC(integer(2))
      INTRINSIC(integer(4))
      INTRINSIC(integer(8))
      INTRINSIC(logical(1))
      INTRINSIC(logical(2))
      INTRINSIC(logical(4))
      INTRINSIC(logical(8))
      INTRINSIC(real(4))
      INTRINSIC(real(8))
      INTRINSIC(complex(4))
      INTRINSIC(complex(8))
      INTRINSIC(character(*, 1))
      INTRINSIC(character(*, 4))
#ifdef __GFC_INT_16__
      INTRINSIC(integer(16))
      INTRINSIC(logical(16))
#endif
#ifdef __GFC_REAL_10__
      INTRINSIC(real(10))
      INTRINSIC(complex(10))
#endif
#ifdef __GFC_REAL_16__
      INTRINSIC(real(16))
      INTRINSIC(complex(16))
#endif
    class default
      call c_f_procpointer(c_identity(), container_of)
      described_scalar = c_describe_polymorphic(container_of(scalar), 0)
    end select
  end function

  ! A member's or an edge's number. Anything but a default integer gives one that the library refuses.
  integer function number_in(argument)
    class(*), intent(in) :: argument
    number_in = -1
    select type (argument)
    type is (integer)
      number_in = argument
    end select
  end function
#endif
end module
