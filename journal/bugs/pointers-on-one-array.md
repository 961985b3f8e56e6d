# In C and Fortran, a failure in the middle of a swap restored two levels into one array

**Found by** a tester of the bindings.

**It then stayed open** in part: the result is no longer wrong, but the job ends with an error where it should finish (`checkpoint.pointers_on_one_array`).

**How it showed.** `spare => old; old => now; now => new`, an exchange, and `new => spare`. A kill failed the exchange while `now` and `new` were one array. The result was 91,412 for 116,384, with status 0.

**Cause.** A restore copied each level to where its pointer led, and the later overwrote the earlier.

**Fix.** The restore fails at every member if followed pointers overlap, unless they did so at the beginning or at a save. Even then it fails if a level did not come out as it was saved. The checkpoint stays whole.

**Rejected.** Giving the pointer its missing array back would let the job go on. But a program that frees its oldest level and allocates the next looks the same, and often gets the same address. Its array would be freed memory.

**Tests.** `Checkpoint.RefusesToRestoreTwoLevelsIntoOneArray` and `Checkpoint.RestoresPointersThatLedToOneArrayAtTheSaveToo`, in `checkpoint.calls`.

**Cost.** Such a program now ends with an error at that failure. Each save sorts the pointers.

**Under a Python driver.** A tester of the clients found that this check, and that of symmetric levels, were off for every object of a process that Python had started, and results were wrong in silence. They are now off only for the package's own objects, so such a program ends with the same errors as in C.
`test_an_object_that_code_in_c_has_made_refuses_two_pointers_to_one_array` is in `python.Restores`.

**What removed it.** Every rank now starts again from the top, so no restore meets a half-finished swap ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.Swapping`.
