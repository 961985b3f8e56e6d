! Symmetric arrays. A pointer cannot be of assumed type, so there is a procedure for each type and each kind of count.
module halyard_memory
  use halyard_c
  use halyard_statuses
  implicit none
  private

  public :: halyard_alloc, halyard_free

  interface halyard_alloc
    module procedure alloc_real32, alloc_real32_short
    module procedure alloc_real64, alloc_real64_short
    module procedure alloc_complex32, alloc_complex32_short
    module procedure alloc_complex64, alloc_complex64_short
    module procedure alloc_int32, alloc_int32_short
    module procedure alloc_int64, alloc_int64_short
  end interface

  interface
    subroutine halyard_free(array, stat) bind(c, name='halyard_fortran_free')
      import
      type(*), intent(in), target :: array(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface

contains

#define ELEMENT_TYPE real(c_float)
#define ALLOC_LONG alloc_real32
#define ALLOC_SHORT alloc_real32_short
#include "alloc.inc"

#define ELEMENT_TYPE real(c_double)
#define ALLOC_LONG alloc_real64
#define ALLOC_SHORT alloc_real64_short
#include "alloc.inc"

#define ELEMENT_TYPE complex(c_float_complex)
#define ALLOC_LONG alloc_complex32
#define ALLOC_SHORT alloc_complex32_short
#include "alloc.inc"

#define ELEMENT_TYPE complex(c_double_complex)
#define ALLOC_LONG alloc_complex64
#define ALLOC_SHORT alloc_complex64_short
#include "alloc.inc"

#define ELEMENT_TYPE integer(c_int32_t)
#define ALLOC_LONG alloc_int32
#define ALLOC_SHORT alloc_int32_short
#include "alloc.inc"

#define ELEMENT_TYPE integer(c_int64_t)
#define ALLOC_LONG alloc_int64
#define ALLOC_SHORT alloc_int64_short
#include "alloc.inc"

  logical function allocated_ok(count, bits, memory, stat)
    integer(c_int64_t), intent(in) :: count
    integer, intent(in) :: bits
    type(c_ptr), intent(out) :: memory
    integer, intent(out), optional :: stat
    integer :: status
    status = c_alloc(count, int(bits / 8, c_size_t), memory)
    call report(status, stat)
    allocated_ok = status == HALYARD_OK
  end function
end module
