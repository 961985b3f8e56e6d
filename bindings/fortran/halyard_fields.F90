! The two calls of the grid object that keep the address of a field's array.
!
! gfortran 12 cannot pass cells%p by its address. A bind(c) dummy is given the right one for some declarations of `cells`. For
! others it is given that of another component, or the caller's own `cells` is moved for good, and C cannot tell which. So
! every array that can goes to a class(*) form, which sees such an argument and refuses it. A pointer to it has a form of
! its own. halyard_descriptions.F90 says how the forms can overlap.
module halyard_fields
  use, intrinsic :: iso_c_binding
  use halyard_grids, only: halyard_grid
  implicit none
  private

  public :: halyard_grid_add_field, halyard_grid_bind

  ! The grid keeps the address of `array`, so that must be a target or a pointer. `ghost` is one width, one for each
  ! axis, or an array (side, axis). An array that is longer than the block with its ghost cells needs `lower_bounds`:
  ! its lowest index along each axis, counted so that the block's first cell has index 1.
  interface halyard_grid_add_field
    subroutine halyard_grid_add_field(grid, array, ghost, name, fill, lower_bounds, field, stat) &
        bind(c, name='halyard_fortran_grid_add_field')
      import
      type(halyard_grid), intent(in) :: grid
      type(*), intent(inout), target :: array(..)
      type(*), intent(in) :: ghost(..)
      character(*, c_char), intent(in), optional :: name
      integer(c_int), intent(in), optional :: fill
      type(*), intent(in), optional :: lower_bounds(..)
      integer(c_int), intent(out), optional :: field
      integer(c_int), intent(out), optional :: stat
    end subroutine
#ifdef GENERICS_OVERLAP
    module procedure add_1, add_2, add_3, add_4, line_32, line_64
    module procedure add_real32, add_real64, add_complex32, add_complex64, add_int8, add_int16, add_int32, add_int64
    module procedure long_real32, long_real64, long_complex32, long_complex64, long_int8, long_int16, long_int32, long_int64
#endif
  end interface

  interface halyard_grid_bind
    subroutine halyard_grid_bind(grid, field, array, stat) bind(c, name='halyard_fortran_grid_bind_any')
      import
      type(halyard_grid), intent(in) :: grid
      type(*), intent(in) :: field(..)
      type(*), intent(inout), target :: array(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
#ifdef GENERICS_OVERLAP
    module procedure bind_1, bind_2, bind_3, bind_4
    module procedure bind_real32, bind_real64, bind_complex32, bind_complex64, bind_int8, bind_int16, bind_int32, bind_int64
#endif
  end interface

#ifdef GENERICS_OVERLAP
  interface
#define GRID grid(..)
#define BOUNDS_TYPE class(*)
#define ADD add_1
#define BIND_TO bind_1
#define ARRAY class(*), intent(inout), target :: array(:)
#include "field.inc"
#define ADD add_2
#define BIND_TO bind_2
#define ARRAY class(*), intent(inout), target :: array(:,:)
#include "field.inc"
#define ADD add_3
#define BIND_TO bind_3
#define ARRAY class(*), intent(inout), target :: array(:,:,:)
#include "field.inc"
#define ADD add_4
#define BIND_TO bind_4
#define ARRAY class(*), intent(inout), target :: array(:,:,:,:)
#include "field.inc"
#define ADD line_32
#define BOUND_KIND c_int32_t
#include "line.inc"
#define ADD line_64
#define BOUND_KIND c_int64_t
#include "line.inc"
#undef GRID
#undef BOUNDS_TYPE
#define GRID grid
#define BOUNDS_TYPE integer(c_int)
#define ADD add_real32
#define ADD_LONG long_real32
#define BIND_TO bind_real32
#define ARRAY real(c_float), pointer :: array(..)
#include "field.inc"
#define ADD add_real64
#define ADD_LONG long_real64
#define BIND_TO bind_real64
#define ARRAY real(c_double), pointer :: array(..)
#include "field.inc"
#define ADD add_complex32
#define ADD_LONG long_complex32
#define BIND_TO bind_complex32
#define ARRAY complex(c_float_complex), pointer :: array(..)
#include "field.inc"
#define ADD add_complex64
#define ADD_LONG long_complex64
#define BIND_TO bind_complex64
#define ARRAY complex(c_double_complex), pointer :: array(..)
#include "field.inc"
#define ADD add_int8
#define ADD_LONG long_int8
#define BIND_TO bind_int8
#define ARRAY integer(c_int8_t), pointer :: array(..)
#include "field.inc"
#define ADD add_int16
#define ADD_LONG long_int16
#define BIND_TO bind_int16
#define ARRAY integer(c_int16_t), pointer :: array(..)
#include "field.inc"
#define ADD add_int32
#define ADD_LONG long_int32
#define BIND_TO bind_int32
#define ARRAY integer(c_int32_t), pointer :: array(..)
#include "field.inc"
#define ADD add_int64
#define ADD_LONG long_int64
#define BIND_TO bind_int64
#define ARRAY integer(c_int64_t), pointer :: array(..)
#include "field.inc"
  end interface
#endif
end module
