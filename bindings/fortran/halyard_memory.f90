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

contains

  subroutine halyard_free(array, stat)
    type(*), intent(in), target :: array(..)
    integer, intent(out), optional :: stat
    call report(c_free(c_loc(array)), stat)
  end subroutine

  subroutine alloc_real32(array, count, stat)
    real(c_float), pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_real32_short(array, count, stat)
    real(c_float), pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call alloc_real32(array, int(count, c_int64_t), stat)
  end subroutine

  subroutine alloc_real64(array, count, stat)
    real(c_double), pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_real64_short(array, count, stat)
    real(c_double), pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call alloc_real64(array, int(count, c_int64_t), stat)
  end subroutine

  subroutine alloc_complex32(array, count, stat)
    complex(c_float_complex), pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_complex32_short(array, count, stat)
    complex(c_float_complex), pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call alloc_complex32(array, int(count, c_int64_t), stat)
  end subroutine

  subroutine alloc_complex64(array, count, stat)
    complex(c_double_complex), pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_complex64_short(array, count, stat)
    complex(c_double_complex), pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call alloc_complex64(array, int(count, c_int64_t), stat)
  end subroutine

  subroutine alloc_int32(array, count, stat)
    integer(c_int32_t), pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_int32_short(array, count, stat)
    integer(c_int32_t), pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call alloc_int32(array, int(count, c_int64_t), stat)
  end subroutine

  subroutine alloc_int64(array, count, stat)
    integer(c_int64_t), pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine alloc_int64_short(array, count, stat)
    integer(c_int64_t), pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call alloc_int64(array, int(count, c_int64_t), stat)
  end subroutine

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
