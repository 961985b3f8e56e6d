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
| libpmix 7 | It calls `accept4` | `halyard-pmix` replaces that too. **Not tried,** since that library could not be had. |

## One header, put before every file

Some 35 files use one of the missing names. Each could include a header of ours, but then the next use of `gettid` would build here and break there.
So CMake puts `older_systems.h` before every file, and only where the system's headers are old. Newer systems compile what they did before.

## What this does not show

The old *headers* were tried, on a new kernel. Linux 4.18 has no pidfd and no `close_range`, and reports no mount's id. What each check does without them has yet to be gone through.
One fault is known: without `close_range`, our `closefrom` closes every number up to the limit of descriptors, which in a container can be 2^30.
