# Open MPI 5 ran each rank alone, with status 0

**How it showed.** A wrapper dropped the `PMIX_*` variables. Open MPI 5.0.11 warned, and gave each rank a `MPI_COMM_WORLD` of one. Only a `halyard_init` after `MPI_Init` refused that.

**Cause.** Open MPI 4 is kept from it by `OMPI_MCA_schizo`. Version 5 has no such setting.

**Tried.** `mca_base_env_list`, to put the variables back: a rank ignores it. `PMIX_NAMESPACE` with no rank makes `MPI_Init` fail, but the wrapper drops that too.

**Fix.** The launcher looks for the warning in each rank's standard error, and ends the job as one that cannot start. It does not wait for the exit, since lone ranks may run for hours, and save.

**Test.** `launch.ServingPmix` prints the warning from a shell, since Debian 12 has Open MPI 4. By hand, a program of 5.0.11 gave status 0 before, and 1 after.

**Cost.** One search of the standard error. A rank that prints the same sentence there for another reason ends its job. The ranks run on for a quarter of a second or so, in which they can print a wrong result.

## What is left

Neither has an expected failure, since each needs an MPI that Debian 12 lacks.

- The launcher sees nothing if the wrapper also redirects the standard error, or drops `PMI_FD`, without which there is no warning. A later Open MPI may word it otherwise. `halyard_init` still refuses, if MPI has been started by then.
- With [PMIx 7](../other-toolchains.md#pmix-7), `MPI_Init` fails at once under `halyard run`.
