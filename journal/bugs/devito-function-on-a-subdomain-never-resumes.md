# A Devito operator with a Function on a side strip never resumes, and nothing says so

**Open.** A model found it, testing 37323776. No fix has been tried.

**How it shows.** A Function is defined on a `SubDomain` at one side of the grid (`TimeFunction(grid=left)`), as for an absorbing layer or snapshots of a strip. After one kill at step 55, with step 50 saved and waited for, the run begins at step 0 with no warning. A later job with a `directory` does too. So such a job has no checkpoints in effect.

**How often.** 4 of 4, and 2 of 2 other operators. Right with the Function on the whole grid, or on a `middle` subdomain. A Function whose halo is wider than its block shows it too.

**Cause.** The run's name has a digest of the outer halo (bindings/python/halyard/devito.py `_given_cells`, by `_size_outhalo`), but Devito does not clear the halo at the subdomain's inner side. Confirmed with `MALLOC_PERTURB_`: rows 12 and 13 of 14 are uninitialised. The operator never reads them. A restart that finds no checkpoint under its new name is silent, whatever the cause.

**Test.** [`devito-function-on-a-subdomain-never-resumes`](../../tests/open/languages/devito-function-on-a-subdomain-never-resumes.py). It needs Devito, so only a run by hand shows it.
