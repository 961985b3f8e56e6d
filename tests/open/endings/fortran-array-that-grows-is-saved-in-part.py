#!/usr/bin/python3
"""A Fortran solver adds an allocatable array to its checkpoint, and lengthens it by assignment: `energy = [energy, e]`.
The changelog says that state which "has changed its size" is refused. One rank is killed.

The job should be refused, or give a calm run's result. With CONTROL=1 nobody is killed."""
from common import CONTROL, build, run, sandbox, verdict, write

sandbox()
write("wave.f90", '''
program wave
  use halyard
  implicit none
  integer :: rank, incarnation, done, step, stat
  real(8), allocatable, target :: u(:), energy(:)
  character(1) :: kills
  type(halyard_checkpoint) :: checkpoint
  call get_environment_variable('KILL', kills)
  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  u = [1d0, 2d0, 3d0]
  energy = [sum(u**2)]
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=10)
  call halyard_checkpoint_add(checkpoint, 'u', u)
  call halyard_checkpoint_add(checkpoint, 'energy', energy)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done + 1, 100
      if (kills == '1' .and. rank == 1 .and. incarnation == 0 .and. step == 57) call kill(getpid(), 9)
      call halyard_checkpoint_step(checkpoint, step - 1, stat)
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
      u = u + 1
      energy = [energy, sum(u**2)]
    end do
    if (stat == HALYARD_OK .and. rank == 0) print '(a, i0, a, es14.7)', 'result: ', size(energy), ' values, sum', sum(energy)
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  call halyard_finalize()
end program
''')
build("gfortran -O2 wave.f90 $(pkg-config --cflags --libs halyard-fortran) -o wave")
command = ["halyard", "run", "-n", 2, "--restarts", 1, "--", "./wave"]
status, expected = run(*command, KILL=0)
if status != 0:
    verdict(0, "the program is refused")
status, output = run(*command, KILL=int(not CONTROL))
if status == 0 and expected.strip() not in output:
    verdict(1, f"status 0 and '{output.strip().splitlines()[-1]}', where a calm run gives '{expected.strip()}'")
verdict(0, "the calm run's result" if status == 0 else "the program is refused")
