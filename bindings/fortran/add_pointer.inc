! halyard_checkpoint_add_pointer for one type of element. halyard_checkpoints.F90 includes this once for each type.
!
! The library must read the variable's own descriptor later, and a bind(c) procedure is given only a copy. So a C function
! that returns its argument is called as if it were a Fortran one.
  subroutine ADD_POINTER(checkpoint, name, array, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT_TYPE, pointer, intent(inout) :: array(..)
    integer, intent(out), optional :: stat
    abstract interface
      type(c_ptr) function address_of(variable)
        import
        ELEMENT_TYPE, pointer, intent(inout) :: variable(..)
      end function
    end interface
    procedure(address_of), pointer :: descriptor_of
    call c_f_procpointer(c_identity(), descriptor_of)
    call report(c_checkpoint_add_pointer(checkpoint%handle, name, array, descriptor_of(array)), stat)
  end subroutine

  subroutine ADD_ALLOCATABLE(checkpoint, name, array, stat)
    type(halyard_checkpoint), intent(in) :: checkpoint
    character(*), intent(in) :: name
    ELEMENT_TYPE, allocatable, target, intent(inout) :: array(..)
    integer, intent(out), optional :: stat
    abstract interface
      type(c_ptr) function address_of(variable)
        import
        ELEMENT_TYPE, allocatable, target, intent(inout) :: variable(..)
      end function
    end interface
    procedure(address_of), pointer :: descriptor_of
    call c_f_procpointer(c_identity(), descriptor_of)
    call report(c_checkpoint_add_pointer(checkpoint%handle, name, array, descriptor_of(array)), stat)
  end subroutine

#undef ELEMENT_TYPE
#undef ADD_POINTER
#undef ADD_ALLOCATABLE
