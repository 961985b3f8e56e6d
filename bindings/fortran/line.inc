! As field.inc, for a grid with one axis whose lower bound is given as a scalar.
    module subroutine ADD(grid, array, ghost, name, fill, lower_bounds, field, stat)
      type(halyard_grid), intent(in) :: grid(..)
      class(*), intent(inout), target :: array(:)
      type(*), intent(in) :: ghost(..)
      character(*), intent(in), optional :: name
      integer(c_int), intent(in), optional :: fill
      integer(BOUND_KIND), intent(in) :: lower_bounds
      integer(c_int), intent(out), optional :: field
      integer(c_int), intent(out), optional :: stat
    end subroutine

#undef ADD
#undef BOUND_KIND
