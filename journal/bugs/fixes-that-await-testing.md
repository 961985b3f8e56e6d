# Fixes that are written, but have not been through the whole suite

**Found by** model testers. These bugs are open, and have no expected failure. Each patch in `journal/trials` has fixes with their tests, and applies with `git apply --3way`.

| Patch | Bugs |
|---|---|
| `unlanded-sick-hosts.patch` | Spares on which ranks fail or hang, processes that cannot be killed, a drain's long save, a notice to an idle host, tasks that rejoin or are cut off, restarts that lost hosts use up |
