#!/usr/bin/python3
"""A Fortran solver gives an allocatable array to `halyard_checkpoint_add`, and replaces it at each step by `move_alloc`. The
changelog says that state which "was deallocated" is refused. It is linked with -static-libgfortran, and one rank is killed.

The job should be refused, or give a calm run's result. With CONTROL=1 it is linked with the shared runtime."""
from common import CONTROL, build, run, sandbox, verdict, write

sandbox()
write("wave.f90", '''
program wave
  use halyard
  implicit none
  integer :: rank, incarnation, done, step, stat
  real(8), allocatable, target :: u(:), new(:)
  character(1) :: kills
  type(halyard_checkpoint) :: checkpoint
  call get_environment_variable('KILL', kills)
  call halyard_init_resilient()
  call halyard_rank(rank)
  call halyard_incarnation(incarnation)
  allocate (u(100), source=0d0)
  call halyard_checkpoint_create(HALYARD_WORLD, checkpoint, interval_steps=5)
  call halyard_checkpoint_add(checkpoint, 'u', u)
  do while (halyard_checkpoint_loop(checkpoint, stat, done))
    do step = done + 1, 100
      if (kills == '1' .and. rank == 1 .and. incarnation == 0 .and. step == 59) then
        call sleep(1)
        call kill(getpid(), 9)
      end if
      call halyard_checkpoint_step(checkpoint, step - 1, stat)
      if (stat == HALYARD_OK) call halyard_barrier(HALYARD_WORLD, stat)
      if (stat /= HALYARD_OK) exit
      new = u + step
      call move_alloc(new, u)
    end do
    if (stat == HALYARD_OK .and. rank == 0) print '(a, f0.1)', 'result: ', u(50)
  end do
  if (stat /= HALYARD_OK) error stop halyard_message(stat)
  call halyard_finalize()
end program
''')
build(f"gfortran {'' if CONTROL else '-static-libgfortran'} wave.f90 $(pkg-config --cflags --libs halyard-fortran) -o wave")
command = ["halyard", "run", "-n", 2, "--restarts", 1, "--", "./wave"]
status, expected = run(*command, KILL=0)
if status != 0:
    verdict(0, "the program is refused")
status, output = run(*command, KILL=1)
if status == 0 and expected.strip() not in output:
    verdict(1, f"status 0 and '{output.strip().splitlines()[-1]}', where a calm run gives '{expected.strip()}'")
verdict(0, "the calm run's result" if status == 0 else "the program is refused")
