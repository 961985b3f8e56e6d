# What was left after format 5, declared files and sealing

All reviews here were by models, and by reading unless they say otherwise.

## Patches in `trials/`

Each was made against a commit shortly before this page, so use `git apply --3way`.

| `unlanded-` | Holds | State |
|---|---|---|

## Open, with no patch


## Tests that are weaker, or cover less

- The harness sets `HALYARD_INPUTS=/dev/null`, so the fault suites never meet the mark of a finished job. The audit's clients ignore their own logs.
- `fortran.Output` has no asynchronous unit in its last case. Two ranks' lines may split at a save.
- Most new tests were not seen to fail without their fix, or run 20 times under load. Nobody has tried the new features from the manual alone, but for declared files.

## Scripts of older bugs that now need a setting

Those that resume a job which ended with 0 need `HALYARD_INPUTS=/dev/null`. Those whose program appends to a log need `HALYARD_IGNORE_FILES='*'`. `flipped-bit-in-a-signal` looks for plain text, and so needs `HALYARD_ENCRYPT=off`.
