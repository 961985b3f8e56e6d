! halyard_alloc for one type of element. halyard_memory.F90 includes this once for each type.
! ALLOC_LONG names the procedure for a 64-bit count, and ALLOC_SHORT the one for a 32-bit count.
  subroutine ALLOC_LONG(array, count, stat)
    ELEMENT_TYPE, pointer, intent(out) :: array(:)
    integer(c_int64_t), intent(in) :: count
    integer, intent(out), optional :: stat
    type(c_ptr) :: memory
    nullify (array)
    if (allocated_ok(count, storage_size(array), memory, stat)) call c_f_pointer(memory, array, [count])
  end subroutine

  subroutine ALLOC_SHORT(array, count, stat)
    ELEMENT_TYPE, pointer, intent(out) :: array(:)
    integer(c_int32_t), intent(in) :: count
    integer, intent(out), optional :: stat
    call ALLOC_LONG(array, int(count, c_int64_t), stat)
  end subroutine

#undef ELEMENT_TYPE
#undef ALLOC_LONG
#undef ALLOC_SHORT
