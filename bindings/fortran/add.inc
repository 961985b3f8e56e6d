! halyard_checkpoint_add for one rank of array. Its body is in checkpoints.c,
! since a Fortran one could pass on only a tidied descriptor, in which cells%inner looks contiguous.
    module subroutine ADD(checkpoint, name, array, stat)
      type(halyard_checkpoint), intent(in) :: checkpoint(..)
      character(*), intent(in) :: name
      class(*), intent(inout), target :: ARRAY
      integer, intent(out), optional :: stat
    end subroutine

#undef ADD
#undef ARRAY
