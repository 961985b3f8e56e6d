! halyard_checkpoint_add for one intrinsic type. It keeps the usual arrays away from the class(*) forms.
    subroutine ADD(checkpoint, name, array, stat) bind(c, name='halyard_fortran_checkpoint_add')
      import
      type(halyard_checkpoint), intent(in) :: checkpoint
      character(*, c_char), intent(in) :: name
      ELEMENT_TYPE, intent(inout), target :: array(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine

#undef ADD
#undef ELEMENT_TYPE
