# Schedulers and packages

## Finding the job under Slurm

Each launcher needs the number of hosts, its own index and a rendezvous. The first two are in `srun`'s environment. For the third:

| Option | |
|---|---|
| The machine that runs `srun` | It may be a login node, which runs no launcher. |
| Slurm's PMI, to publish an address | The launcher would depend on a plugin, and a spare that needs it later may find it gone with a failed node. |
| **The first three nodes of the step, on ports hashed from the job and the step** | It needs no service. Two jobs on a node collide only if all three ports do. |

A node's name is not always a host name, as with several daemons on one machine. Asking `scontrol` every time would send three requests from each of 1,000 launchers, so it is asked only for
a name that does not resolve. Spares need no option of their own: they are the tasks beyond `--hosts`.

`srun`'s status is its worst task's, so a job that survives a lost node looks like a failure. One launcher's success is no proof either, since a drained one exits with 0 and the job
may fail later. So the batch script believes a majority of the launchers. A job that finishes on fewer machines than that is requeued needlessly, and resumes near its end.

## The Debian package

A script over `cmake --install`, `dpkg-shlibdeps` and `dpkg-deb` packages an existing build in about a second, so the tests can afford it. A `debian/` folder would rebuild everything, and is what a
distribution would want. Open MPI's package owns `/usr/bin/oshcc` and `oshrun`. Declaring a conflict would keep Halyard off most clusters, so the wrappers have a suffix there.

## What was tried, once and by hand

| | How | Outcome |
|---|---|---|
| The Debian package | `packaging/deb/try`: a minimal Debian 12 root, with Open MPI installed beside it | The seismic, Python, Fortran and OpenSHMEM examples ran, and removing it left nothing. |
| `pip install .` | From a fresh source tree, in a namespace with no network, with pip's build isolation on | It worked, in 94 s on six cores. |
| The container recipe | buildah with chroot isolation, on a Debian 12 base from mmdebstrap in place of `debian:12-slim` | It built, and the seismic and Python examples ran as an unprivileged user. No container runtime was used. |
| The Spack recipe | Spack 0.22.2, from the archive of `make release`, with Debian's packages declared as externals | It built, and a Python job ran. No dependency was built by Spack, and Spack 1.0 was not tried. |

The recipe first used `extends("python")`, which that Spack's older concretizer could not resolve. It now sets `PYTHONPATH` itself.

Spack 0.22.2 builds and installs the recipe, with Debian's packages standing in for its dependencies.

`make deb` packages what this machine builds, with the dependencies that `dpkg-shlibdeps` finds. As root, and with `mmdebstrap`
installed, `packaging/deb/try build/dist/halyard_*.deb` installs it in a new Debian 12 root and runs the examples there.
