! The calls that take a list of fields. Without one, they exchange all the fields.
!
! They have no body in Fortran, since gfortran's PRESENT is false for [integer ::]. Nor are they bind(c) for that compiler,
! which would then mangle list%field. So grids.c reads its own descriptor.
#ifdef __GFORTRAN__
#define IN_C(symbol)
#else
#define IN_C(symbol) bind(c, name=symbol)
#endif

module halyard_exchanges
  use, intrinsic :: iso_c_binding, only: c_int
  use halyard_grids, only: halyard_grid
  implicit none
  private

  public :: halyard_grid_start, halyard_grid_exchange

  interface
    subroutine halyard_grid_start(grid, fields, stat) IN_C('halyard_fortran_grid_start')
      import
      type(halyard_grid), intent(in) :: grid
      integer(c_int), intent(in), optional :: fields(:)
      integer(c_int), intent(out), optional :: stat
    end subroutine

    subroutine halyard_grid_exchange(grid, fields, stat) IN_C('halyard_fortran_grid_exchange')
      import
      type(halyard_grid), intent(in) :: grid
      integer(c_int), intent(in), optional :: fields(:)
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface
end module
