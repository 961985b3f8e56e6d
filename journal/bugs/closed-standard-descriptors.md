# A rank whose standard output was closed printed into its shared memory

**Found by** a tester of the core.

**How it showed.** Under `program >&-`, the job hung after some 200 lines of output.

**Cause.** The heap's file took descriptor 1, so `printf` wrote over the segment's writer guards. Only the launcher filled its closed descriptors.

**Fix.** `halyard_init` first gives each closed standard descriptor a stand-in, which cannot be read or written, and is closed by `exec`.

**Test.** `launch.Alone`: `test_the_library_takes_no_standard_descriptor_that_a_wrapper_has_closed`.

**Cost.** Three system calls.
