#!/usr/bin/python3
"""A declared Fortran file that a saved step has closed after a $ descriptor gains a newline in a restart."""
import subprocess
import sys
from common import CONTROL, TOP
from programs import job, pkg, put

source = put("p.f90", r'''
program p
  use halyard
  implicit none
  integer :: incarnation, step, done, stat
  integer, target :: s(1) = 0
  type(halyard_checkpoint) :: cp
  call halyard_init_resilient(); call halyard_incarnation(incarnation)
  call halyard_checkpoint_create(HALYARD_WORLD, cp, interval_steps=4)
  call halyard_checkpoint_add(cp, 's', s)
  call halyard_file_open(unit=10, file='out')
  do while (halyard_checkpoint_loop(cp, stat, done))
    do step = done, 11
      call halyard_checkpoint_step(cp, step)
      if (step <= 2) write (10, '(i2,$)') step
      if (step == 2) call halyard_file_close(10)
      if (step == 6 .and. incarnation == 0 .and. command_argument_count() > 0) then
        call halyard_checkpoint_wait(cp); call kill(getpid(), 9)
      end if
    end do
  end do
  if (stat /= 0) error stop
  call halyard_finalize()
end program
''')
subprocess.check_call(["gfortran", source, "-o", TOP + "/p", *pkg("--cflags", "--libs", "halyard-fortran")])
ended, folder = job([TOP + "/p"] + ([] if CONTROL else ["kill"]), 1)
assert ended.returncode == 0, ended.stderr
print(repr(got := open(folder + "/out").read()))
sys.exit(int(got != " 0 1 2"))
