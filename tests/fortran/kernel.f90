! A kernel that writes a byte at each step, and knows nothing of Halyard.
subroutine write_sample(step) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: step
  integer, save :: unit
  if (step == 1) open (newunit=unit, file='trace', access='stream')
  write (unit) int(step, 1)
end subroutine
