# The watch on files harmed right programs

**Found by** models, testing 37323776. 0.2.0 ran each of these.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `restore-drops-sqlites-lock-and-rows-are-lost` | 45 of 100 committed rows were gone | A restore opened and closed the database for a sample, which drops the process's locks | Samples are gone. A digest is never taken of a file that the process has open. | `files.WriteAheadLog` |
| `putenv-buffer-is-frozen-at-init` | Every shot was shot 0 | The environment's strings were all copied | Only those that the library adds are | `files.Harmless` |
| `child-with-an-older-glibc-cannot-start`, `child-with-an-older-libc-cannot-start` | "GLIBC_2.34 not found" | The preloaded library named versions of `dlsym` and `stat` | It is linked without the C library, and names none | `files.Harmless` |
| `fortran-crashes-under-glibcs-heap-check` | SIGSEGV in `deallocate` | `dlsym` gave another allocator's `free` than the import would | The real one is what the library's own import gives | `files.Imports` |
| `log-of-opens-grows-without-a-loop` | 110 bytes for each opening, for good | Only a loop read the log | An event that repeats within a step is not logged, and the log has a fixed size | `files.Harmless` |

**The log** was a memory file, which children reached through `/proc`. It is now System V memory, which a child attaches by its number. So it takes no descriptor, works in a PID namespace, and no limit on files' sizes touches it.
It exists from the library's loading, which ends the separate table for the set-up.

**A wrong guess.** To find the function behind a program's stub, we first asked each loaded object with `dlopen` and `dlsym`. In a constructor that left `environ` null. Now the objects' hash tables are read.

**Cost.** 64 MiB of addresses, or a 256th of a limit on those, of which only the written pages take memory. [The rest](../files-by-proof.md#what-it-costs).
