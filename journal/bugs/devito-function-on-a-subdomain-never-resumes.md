# A Devito operator with a Function on a side strip never resumed

**Found by** a model, testing 37323776. With `TimeFunction(grid=left)` and one kill at step 55, the run began at step 0 with no warning, in 4 runs of 4. So did a later job, and a Function whose halo is wider than its block.

**Cause.** A run's name is a digest of its inputs, with their outer halos. Devito clears those by `data_with_halo[:] = 0`, which does not reach all of what it calls the outer halo. With `MALLOC_PERTURB_` on four ranks, these rows kept the allocator's bytes:

| Function | Rows with the outer halo | Rows cleared |
|---|--:|--:|
| `left` 10, order 2 | 14 | 12 |
| `right` 10, order 2 | 14 | 12 |
| `middle` 30 and 5, order 8 | 41 | 35 |
| The whole grid, order 40, blocks of 32 | 80 | 72 |

**Fix.** The digest takes the block, and as much of the halo as that assignment reaches, by Devito's own mapping of indices. No public accessor can write the rest. Leaving all halos out was rejected, since a program may set its boundary condition there.
Other runs keep their names, so their checkpoints still resume.

**Test.** [`devito-function-on-a-subdomain-never-resumes`](../../tests/open/languages/devito-function-on-a-subdomain-never-resumes.py), run by hand with Devito 4.8.23. **Cost.** None.
