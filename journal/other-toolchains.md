# Building with other toolchains

## The problem

Halyard built only on systems like Debian 12. Against the headers of glibc 2.28 and Linux 4.18, which RHEL 8 has, 19 of 64 units did not compile. Nor did it compile with fmt 11 or 12.
The trials below used GCC 16.2, and clang 21 with libc++, each with those old headers, fmt 12.2 and xxHash 0.8.3.

## What was missing

| Where | What | Cure |
|---|---|---|
| Old headers | `gettid`, `closefrom`, four numbers of system calls, four flags | `src/base/older_systems.h` |
| | `sigabbrev_np` | A table of 31 names |
| | `statx::stx_mnt_id` | It is read by its offset |
| fmt 12 | `fmt/core.h` has no `fmt::format`, and `fmt::join` is in `fmt/ranges.h` | Each file includes what it uses |
| GCC 16 | It refuses xxHash's forced inlining at `-Og` | `XXH_NO_INLINE_HINTS` for the command line's own files |
| libc++ | A pointer to `optional::has_value` is that of a private base | A lambda |
| MPICH 5 | `libmpi_abi.so.1` has other values for `MPI_COMM_WORLD` and the thread levels, so waits gave it no turn | One table of binary interfaces |
| MPICH's ch3 device | It reports a reset connection as `MPIX_ERR_PROC_FAILED` | That class counts as a failure too. A real job of MPICH 4.0.3 restarted and finished in 4 of 4 runs, and at least one went through this abort. |
| libpmix 7 | It calls `accept4` | `halyard-pmix` replaces that too, which proved not to be enough: see below |
| Open MPI 4.1.6 with its own PMIx 3 | Ranks found no neighbour on their host, so they shared no memory, and `MPI_Comm_split_type` gave groups of one | The launcher sets `PMIX_HOSTNAME`. Debian's build, with PMIx 4, never showed it. Devito's tests did. |
| libc++ | The flush of `std::cout` named GCC's symbols | A form for each library. A build with libc++ cannot reach GCC's `cout`, and reports the output as unflushed if that is loaded. |

## One header, put before every file

Some 35 files use one of the missing names. Each could include a header of ours, but then the next use of `gettid` would build here and break there.
So CMake puts `older_systems.h` before every file, and only where the system's headers are old. Newer systems compile what they did before.

## Running on the old C library

Compiling against glibc 2.28 showed nothing of this: **a job that saved a checkpoint hung.** That library has no `pthread_cond_clockwait`, so libstdc++ turns a steady deadline into a date.
`kNever` overflowed, and the store's thread spun with its mutex held. Capping that one deadline would have left the trap for the next, so `older_systems.h` supplies the call.
A calendar that is set back still lengthens a wait there.

The library asked to be started first, for its fork handlers. So does libpthread before 2.34, and the one that is loaded later wins. When we lost, another library's handler crashed an OpenSHMEM program's child.
When we won, as with `-lpthread -lhalyard`, the program **crashed before `main`,** in `clock_gettime`. Such builds no longer ask, and register the handlers in the resolver of an indirect function, which runs earlier still.
The quick tier passed with both faults.

The tests of `scripts/toolchain oldest` are now linked to run on that library, and `packaging/archive/try` has no other.

## An old kernel

RHEL 8.9's headers have `close_range`, `pidfd_send_signal` and the whole `TCP_INFO`, but no `pidfd_open`. No old kernel could be had, so `launch_old_kernel` refuses what Linux 4.18 lacks, by a seccomp filter. That cannot show other differences in behaviour.

| Missing | What happened | Now |
|---|---|---|
| pidfd | A program that was killed inside a wrapper **went unnoticed, and the next took its place.** A wrapped program got no grace, and did not die with its launcher. A paused writer could not be killed. `halyard check` injected no fault. | The process's `stat` file in `/proc` stands in, and the launcher reads it every 50 ms |
| A mount's id | A bind mount that went away was not seen | It is read from `fdinfo` |
| `close_range` | The guard closed up to 2^30 numbers | It lists its descriptors |
| The peer's window in `TCP_INFO`, before 5.4 | A path that drops every packet looks like a slow reader | A job on several hosts is refused |
| `F_SEAL_FUTURE_WRITE` | The launcher's table and copy of the input are not sealed | The same. The library maps the one for reading, and ranks get the other read-only. |
| io_uring, `epoll_pwait2`, populating and collapsing pages, an unprivileged userfaultfd | Each had its slower way | The same |

A socket pair would have made a pidfd that can be polled. But a forked child keeps it open, and a program that closes all its descriptors would seem to have exited.
The `stat` file was chosen over the process's folder since reading it needs no new descriptor. Under `mpirun` the detector still learns of a local exit only by silence.

## flang

conda-forge's flang 22.1 had no runtime library to be had. Debian's flang-22 works. `tests/fortran/other_compiler` runs 13 of our programs with it, restarts included.

| Fault | Cure |
|---|---|
| The build found gfortran's `ISO_Fortran_binding.h`, since flang links with GCC's folders. It compiled, and **a section's sum was wrong.** | CMake runs a probe with each header that it finds |
| The program loaded the installation's own module, which has the same name | Another soname |
| `fnum` and `fseek` are GNU's | `halyard_file_open` is refused. flang also keeps its own offsets, and will not open one path twice, so adopting a unit needs more than those two. |
| `INQUIRE` compares a file's spelling, so no unit was found by its descriptor | Units -1024 to 9999 are asked for their names |
| A null pointer is described as an empty array, and an allocatable's new size was not seen | Each is refused, as with gfortran |

Three tests are left out. Two demand the refusal of a component that gfortran passes wrongly, and one does not compile with flang.

## gfortran 15 and 16

They leave the span of a `class(*)` array unset, which 12, 13 and 14 set. The `_bytes` calls read it, so they refused good arrays by chance, and **took the wrong bytes** of a pointer to a component.
Those versions now get `type(*)` calls for arrays. With 16, every transfer of `fortran.forms` then moves the right elements. [A page of its own](bugs/fortran-newer-compilers.md) has the price, and what is left.
`sent_types` does not link with 16, and nor does a program of 13 lines with no Halyard in it.

## The tests on each toolchain

The quick tier passes on all three, 106 of 106. With CLI11 2.7 that took a fix: `oshrun` and the man pages read the help, whose layout has changed.

| Toolchain | Beyond it | What still fails |
|---|---|---|
| glibc 2.28, GCC 12 | 35 tests of files, streams and forks | None |
| GCC 16, Open MPI 5.0, MPICH 5.0 | Fortran and the launchers | `sent_types`. One case of `launch.OpenMpi` preloads Debian's libpmix into Open MPI 5. Two cases of `launch.ServingPmix` fail with Open MPI 5: it needs `HOME`, and with no `PMIX_` variables it warns and runs each rank alone, [which now fails the job](bugs/open-mpi-5-runs-alone.md). A third found an empty folder left in 2 runs of 6, and none of 30 since. `pmi.FortranMpich` did not finish. |
| clang 21, libc++ | 11 tests of files and streams | In `files.FromCxx` an undeclared `ofstream` gives status 65 where GCC's gives 0. `streams.late_writer.cout` hangs, and seems to assume that `cout` takes no lock. |

## An archive or a conda recipe

A recipe would need conda on the cluster, and conda-forge's segyio would have tied it to Python 3.8. The archive is 28 MB, and needs nothing.
A static libstdc++ would have spared a trap with NumPy. But Halyard must flush the program's own `std::cout`, and would have flushed its copy in silence.
So that library is carried where a program's link finds it. The others lie apart, so that they displace nothing of the program's.

## What CI checks

| | Core-minutes, on a loaded machine |
|---|---|
| An unoptimised build of the library and the command | 12.5 with GCC 12, 9.9 with GCC 16 |
| The same with `-fsyntax-only`, which was chosen | 5.3 to 6.5, and 5.5 to 5.7, the larger with the packages' download |

It links nothing, and leaves out Fortran. Within one round of work the code had already stopped compiling with fmt 12 again.

## PMIx 7

Open MPI programs run with a server of libpmix 4.2, 5.0 and 6.1. With 7.0.0rc4 they fail at once, with libpmix's message, and Open MPI's own `mpirun` works.
That version speaks to its own kind only over a Unix socket, and hands each client a token, whatever its options for older peers. Our launcher listens on TCP, and starts the server only when a rank calls.
Serving it means a second listener, and probably starting the server before the ranks. That was left until the protocol is released.

## Other people's suites, on this version

| Suite | Commit | Result, on shared memory and on TCP |
|---|---|---|
| shmem4py | `dca6474` | 110 of 110 |
| SHMEMVV | `3feefcb` | 249 of 249 at 3a854947, and 248 in earlier runs. C11's `shmem_sync_all` fetches a PE's result before it is stored, and passes with a barrier there. |
| The Parallel Research Kernels, by their CMake build | `eee90def` | 3 of 3 |

Our four tests of Devito pass with its `e63a638`, codepy 2019.1 and Open MPI 4.1.6. `pip install git+file://...` gave a package that ran `wave2d.py` through a lost host, with a calm run's checksum.
