# Reading a halo's strip after finalize crashed Python

**Found by** the review of `1ca4a8b`, which wrote the script.

The array from `halo.inbox` pointed into memory that `halyard_finalize` had unmapped (`python-inbox-after-finalize`).

**Fix.** The option `keep_memory`, which the binding sets, now keeps the strips mapped as it does the heap. Their pages are held until the process exits.
`Halo.close` still frees them, as `halyard.free` does an array.

**Test.** `test_a_halo_objects_strips_can_be_read_after_the_job`, in `python.Restores`.
