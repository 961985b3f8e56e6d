! As if gfortran 15 or later had compiled this with an older one's module file. newer_compiler.c leaves its mark.
! The argument is a word of the cure, which differs once the mark has been stripped.
program newer_compiler
  use expectations
  use halyard
  implicit none
  type plain
    real(8) :: a = 1, b = 2
  end type
  type(plain), target :: one, both(2)
  real(8), target :: numbers(4) = 0
  integer :: stat
  character(20) :: cure

  call get_command_argument(1, cure)
  call halyard_init()
  call halyard_broadcast_bytes(HALYARD_WORLD, one, 16_8, 0)
  call halyard_broadcast_bytes(HALYARD_WORLD, numbers, 32_8, 0)
  call halyard_broadcast_bytes(HALYARD_WORLD, both, 32_8, 0, stat)
  call expect(stat == HALYARD_BAD_ARRAY, 'an array of a derived type is refused')
  call expect(index(halyard_message(stat), trim(cure)) > 0, 'the refusal gives the cure')
  call halyard_finalize()
  call stop_if_any_failed()
end program
