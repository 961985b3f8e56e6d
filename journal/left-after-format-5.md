# What was left after format 5, declared files and sealing

All reviews here were by models, and by reading unless they say otherwise.

## Patches in `trials/`

Each was made against a commit shortly before this page, so use `git apply --3way`.

| `unlanded-` | Holds | State |
|---|---|---|
| `fallback-and-drains` | The fallback stays beside an abandoned branch; stricter tests of drains | The cure was never compiled. Seed 279 of its new test is refused after a drain, for no known cause. |

## Open, with no patch

- A disk with no receipt of a lesser committed branch can lose that branch's files.
- The store simulator's seeds 22100963 and 22110970 keep more than two checkpoints. That check was loosened for seed 21000622, and should be made strict again.
- A group that keeps stepping hides a hung one from the deadlines. The estimate of memory leaves out shards.

## Tests that are weaker, or cover less

- The harness sets `HALYARD_INPUTS=/dev/null`, so the fault suites never meet the mark of a finished job. The audit's clients ignore their own logs.
- `fortran.Output` has no asynchronous unit in its last case. Two ranks' lines may split at a save.
- Most new tests were not seen to fail without their fix, or run 20 times under load. Nobody has tried the new features from the manual alone, but for declared files.

## Scripts of older bugs that now need a setting

Those that resume a job which ended with 0 need `HALYARD_INPUTS=/dev/null`. Those whose program appends to a log need `HALYARD_IGNORE_FILES='*'`. `flipped-bit-in-a-signal` looks for plain text, and so needs `HALYARD_ENCRYPT=off`.
