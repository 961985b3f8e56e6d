! halyard/checkpoint.h, as Fortran sees it. Programs use the module `halyard` instead.
module halyard_checkpoints_c
  use, intrinsic :: iso_c_binding
  use halyard_grids_c, only: c_box
  implicit none

  type, bind(c) :: checkpoint_options
    integer(c_size_t) :: size = 0
    type(c_ptr) :: directory = c_null_ptr, name = c_null_ptr, description = c_null_ptr, program = c_null_ptr
    integer(c_int64_t) :: interval_steps = 0
    real(c_double) :: seconds_between_failures = 0
    integer(c_int) :: redundancy = 0, hosts_lost = 0, start_again_if_lost = 0
    integer(c_int64_t) :: directory_interval_steps = 0
  end type

  type, bind(c) :: halyard_checkpoint_info
    integer(c_size_t) :: size = 0
    integer(c_int) :: origin = 0
    integer(c_int64_t) :: saves = 0, saved_step = 0
    integer(c_int) :: hosts_lost = 0, ranks_lost = 0, in_directory = 0
    integer(c_int64_t) :: failures = 0
    real(c_double) :: cost_seconds = 0, save_seconds = 0, interval_seconds = 0
  end type

  interface
    integer(c_int) function c_checkpoint_create(group, options, checkpoint) bind(c, name='halyard_checkpoint_create')
      import
      type(c_ptr), value :: group
      type(checkpoint_options), intent(in) :: options
      type(c_ptr), intent(inout) :: checkpoint
    end function

    integer(c_int) function c_checkpoint_destroy(checkpoint) bind(c, name='halyard_fortran_checkpoint_destroy')
      import
      type(c_ptr), value :: checkpoint
    end function

    integer(c_int) function c_checkpoint_add_grid(checkpoint, grid) bind(c, name='halyard_fortran_checkpoint_add_grid')
      import
      type(c_ptr), value :: checkpoint, grid
    end function

    integer(c_int) function c_checkpoint_add_input(checkpoint, path) bind(c, name='halyard_checkpoint_add_input')
      import
      type(c_ptr), value :: checkpoint
      character(kind=c_char), intent(in) :: path(*)
    end function

    integer(c_int) function c_checkpoint_mark_field(checkpoint, name, grid, field) bind(c, name='halyard_checkpoint_mark_field')
      import
      type(c_ptr), value :: checkpoint, grid
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: field
    end function

    integer(c_int) function c_checkpoint_mark_field_alike(checkpoint, name, grid, field) &
        bind(c, name='halyard_checkpoint_mark_field_alike')
      import
      type(c_ptr), value :: checkpoint, grid
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: field
    end function

    integer(c_int) function c_checkpoint_mark_cells(checkpoint, name, grid, boxes, count, value_bytes, rows) &
        bind(c, name='halyard_checkpoint_mark_cells')
      import
      type(c_ptr), value :: checkpoint, grid
      character(kind=c_char), intent(in) :: name(*)
      type(c_box), intent(in) :: boxes(*)
      integer(c_size_t), value :: count, value_bytes, rows
    end function

    integer(c_int) function c_checkpoint_mark_alike(checkpoint, name) bind(c, name='halyard_checkpoint_mark_alike')
      import
      type(c_ptr), value :: checkpoint
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int) function c_checkpoint_mark_empty(checkpoint, name) bind(c, name='halyard_checkpoint_mark_empty')
      import
      type(c_ptr), value :: checkpoint
      character(kind=c_char), intent(in), optional :: name(*)
    end function

    integer(c_int) function c_checkpoint_mark_repeatable(checkpoint) bind(c, name='halyard_checkpoint_mark_repeatable')
      import
      type(c_ptr), value :: checkpoint
    end function

    integer(c_int) function c_checkpoint_loop(checkpoint, status, step) bind(c, name='halyard_fortran_checkpoint_loop')
      import
      type(c_ptr), value :: checkpoint
      integer(c_int), intent(inout) :: status
      integer(c_int64_t), intent(inout) :: step
    end function

    integer(c_int) function c_checkpoint_step(checkpoint, step) bind(c, name='halyard_fortran_checkpoint_step')
      import
      type(c_ptr), value :: checkpoint
      integer(c_int64_t), value :: step
    end function

    integer(c_int) function c_checkpoint_restore(checkpoint, step) bind(c, name='halyard_fortran_checkpoint_restore')
      import
      type(c_ptr), value :: checkpoint
      integer(c_int64_t), intent(inout) :: step
    end function

    integer(c_int) function c_checkpoint_save(checkpoint, step) bind(c, name='halyard_fortran_checkpoint_save')
      import
      type(c_ptr), value :: checkpoint
      integer(c_int64_t), value :: step
    end function

    integer(c_int) function c_checkpoint_wait(checkpoint) bind(c, name='halyard_checkpoint_wait')
      import
      type(c_ptr), value :: checkpoint
    end function

    integer(c_int) function c_checkpoint_get_info(checkpoint, info) bind(c, name='halyard_checkpoint_get_info')
      import
      type(c_ptr), value :: checkpoint
      type(halyard_checkpoint_info), intent(inout) :: info
    end function
    subroutine c_checkpoint_changed(checkpoint, section, stat) bind(c, name='halyard_fortran_checkpoint_changed')
      import
      type(c_ptr), intent(in) :: checkpoint
      type(*), intent(in), target :: section(..)
      integer(c_int), intent(out), optional :: stat
    end subroutine
  end interface
end module
