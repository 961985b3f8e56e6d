# Open MPI 5 ran each rank alone, with status 0

**How it showed.** A wrapper dropped the `PMIX_*` variables. Open MPI 5.0.11 warned, and gave each rank a `MPI_COMM_WORLD` of one. Only a `halyard_init` after `MPI_Init` refused that.

**Cause.** Open MPI 4 is kept from it by `OMPI_MCA_schizo`. Version 5 has no such setting.

**Tried.** `mca_base_env_list`, to put the variables back: a rank ignores it. `PMIX_NAMESPACE` with no rank makes `MPI_Init` fail, but the wrapper drops that too.

**Fix.** The launcher looks for the warning in each rank's standard error, and ends the job as one that cannot start. It does not wait for the exit, since lone ranks may run for hours, and save.

**Test.** `launch.ServingPmix` prints the warning from a shell, since Debian 12 has Open MPI 4. By hand, a program of 5.0.11 gave status 0 before, and 1 after.

**Cost.** One search of the standard error. A rank that prints the same sentence there for another reason ends its job. The ranks run on for a quarter of a second or so, in which they can print a wrong result.

## If the wrapper hides the warning

The launcher sees nothing if the wrapper also redirects the standard error, or drops `PMI_FD`, without which there is no warning.

**Fix.** `halyard_init` notes that the process lacks the launcher's `PMIX_NAMESPACE`. Such a process asks whether Open MPI has started before each save, in `halyard_finalize` and on exit, and tells the launcher over its socket. No other process pays anything.
`launch.ServingPmix` has three orders of the calls, and gave status 0 without the fix. They were also run by hand with 5.0.11.

**Weighed.** `halyard_init` could put the variables back, or set one that makes `MPI_Init` fail. But `setenv` races with the program's threads, and reaches children that are meant to run alone.

## What is left

- A program that never calls Halyard has only the warning, as it has under `mpirun`.
- With [PMIx 7](../other-toolchains.md#pmix-7), `MPI_Init` fails at once under `halyard run`.
