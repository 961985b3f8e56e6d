! A kernel that writes at each step, to a file and to a second unit of its standard output, and knows nothing of Halyard.
subroutine write_sample(step) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: step
  integer, save :: unit, output
  character(8) :: text
  if (step == 1) then
    open (newunit=unit, file='trace', access='stream', action='write')
    open (12, file='/dev/stdout', access='stream', action='write')
    open (newunit=output, file='/dev/stdout', access='stream', action='write')
  end if
  write (text, '(i0)') step  ! which leaves a unit with no file behind
  write (unit) int(step, 1)
  write (12) int(step, 1)
  write (output) int(step, 1)
end subroutine
