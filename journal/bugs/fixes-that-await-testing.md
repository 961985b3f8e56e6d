# Fixes that are written, but have not been through the whole suite

**Found by** model testers of 3db911ab. These bugs are open, and most have no expected failure yet. Each patch in `journal/trials` has fixes with their tests, and applies with `git apply --3way`.

| Patch | Bugs |
|---|---|
| `unlanded-input-and-output.patch` | Rank 0's input, output under `--hostfile`, firewalls that reject |
