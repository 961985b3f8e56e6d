! One form of halyard_grid_add_field and of halyard_grid_bind. Their bodies are in fields.c.
    module subroutine ADD(grid, array, ghost, name, fill, lower_bounds, field, stat)
      type(halyard_grid), intent(in) :: GRID
      ARRAY
      type(*), intent(in) :: ghost(..)
      character(*), intent(in), optional :: name
      integer(c_int), intent(in), optional :: fill
      BOUNDS_TYPE, intent(in), optional :: lower_bounds(:)
      integer(c_int), intent(out), optional :: field
      integer(c_int), intent(out), optional :: stat
    end subroutine

#ifdef ADD_LONG
    module subroutine ADD_LONG(grid, array, ghost, name, fill, lower_bounds, field, stat)
      type(halyard_grid), intent(in) :: grid
      ARRAY
      type(*), intent(in) :: ghost(..)
      character(*), intent(in), optional :: name
      integer(c_int), intent(in), optional :: fill
      integer(c_int64_t), intent(in) :: lower_bounds(:)
      integer(c_int), intent(out), optional :: field
      integer(c_int), intent(out), optional :: stat
    end subroutine
#endif

    module subroutine BIND_TO(grid, field, array, stat)
      type(halyard_grid), intent(in) :: GRID
      integer(c_int), intent(in) :: field
      ARRAY
      integer(c_int), intent(out), optional :: stat
    end subroutine

#undef ADD
#undef ADD_LONG
#undef BIND_TO
#undef ARRAY
