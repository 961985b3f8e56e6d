! halyard/grid.h and grids.c, as Fortran sees them. Programs use the module `halyard` instead.
module halyard_grids_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: grid_options
    integer(c_size_t) :: size = 0
    integer(c_int) :: dimensions = 0
    integer(c_int64_t) :: cells(3) = 0
    integer(c_int) :: periodic(3) = 0
    integer(c_int) :: order = 1  ! HALYARD_ORDER_FORTRAN
    integer(c_int) :: blocks(3) = 0
    integer(c_int64_t) :: min_block_cells = 0
    type(c_ptr) :: block_cells(3) = c_null_ptr
    integer(c_int) :: placement = 0
    type(c_ptr) :: members = c_null_ptr
    type(c_ptr) :: costs = c_null_ptr
    integer(c_size_t) :: cost_count = 0
  end type

  type, bind(c) :: c_cost
    integer(c_int64_t) :: low(3), high(3)
    real(c_double) :: cost
  end type

  type, bind(c) :: c_block
    integer(c_int64_t) :: first(3), cells(3)
    integer(c_int) :: place(3), blocks(3), neighbour(2, 3)
  end type

  type, bind(c) :: c_box
    integer(c_int64_t) :: low(3), high(3)
  end type

  type, bind(c) :: c_regions
    type(c_box) :: interior
    integer(c_int) :: boundary_count
    type(c_box) :: boundary(6)
  end type

  interface
    integer(c_int) function c_grid_create(group, options, cells, block_cells, grid) &
        bind(c, name='halyard_fortran_grid_create')
      import
      type(c_ptr), value :: group
      type(grid_options), intent(inout) :: options
      type(*), intent(in) :: cells(..)
      type(*), intent(in), optional :: block_cells(..)
      type(c_ptr), intent(inout) :: grid
    end function
    integer(c_int) function c_grid_destroy(grid) bind(c, name='halyard_fortran_grid_destroy')
      import
      type(c_ptr), value :: grid
    end function
    integer(c_int) function c_grid_block(grid, block) bind(c, name='halyard_grid_block')
      import
      type(c_ptr), value :: grid
      type(c_block), intent(out) :: block
    end function
    integer(c_int) function c_grid_block_of(grid, member, block) bind(c, name='halyard_grid_block_of')
      import
      type(c_ptr), value :: grid
      integer(c_int), value :: member
      type(c_block), intent(out) :: block
    end function
    integer(c_int) function c_grid_round_field(grid, field, bits) bind(c, name='halyard_grid_round_field')
      import
      type(c_ptr), value :: grid
      integer(c_int), value :: field, bits
    end function
    integer(c_int) function c_grid_commit(grid) bind(c, name='halyard_grid_commit')
      import
      type(c_ptr), value :: grid
    end function
    integer(c_int) function c_grid_bind_step(grid, field, step) bind(c, name='halyard_grid_bind_step')
      import
      type(c_ptr), value :: grid
      integer(c_int), value :: field
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function c_grid_wait(grid) bind(c, name='halyard_grid_wait')
      import
      type(c_ptr), value :: grid
    end function
    integer(c_int) function c_grid_test(grid, done) bind(c, name='halyard_grid_test')
      import
      type(c_ptr), value :: grid
      integer(c_int), intent(inout) :: done
    end function
    subroutine c_grid_scatter(grid, field, whole, root, stat) bind(c, name='halyard_fortran_grid_scatter')
      import
      type(c_ptr), intent(in) :: grid
      integer(c_int), value :: field, root
      type(*), intent(in), optional :: whole(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
    subroutine c_grid_gather(grid, field, whole, root, stat) bind(c, name='halyard_fortran_grid_gather')
      import
      type(c_ptr), intent(in) :: grid
      integer(c_int), value :: field, root
      type(*), intent(inout), optional :: whole(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
    integer(c_int) function c_grid_read_npy(grid, field, path) bind(c, name='halyard_fortran_grid_read_npy')
      import
      type(c_ptr), value :: grid
      integer(c_int), value :: field
      character(kind=c_char), intent(in) :: path(*)
    end function
    integer(c_int) function c_grid_write_npy(grid, field, path) bind(c, name='halyard_fortran_grid_write_npy')
      import
      type(c_ptr), value :: grid
      integer(c_int), value :: field
      character(kind=c_char), intent(in) :: path(*)
    end function
    integer(c_int) function c_grid_regions(grid, fields, count, row_cells, regions) &
        bind(c, name='halyard_grid_vector_regions')
      import
      type(c_ptr), value :: grid
      integer(c_int), intent(in), optional :: fields(*)
      integer(c_size_t), value :: count
      integer(c_int), value :: row_cells
      type(c_regions), intent(out) :: regions
    end function
  end interface
end module
