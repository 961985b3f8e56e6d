# Small faults of the upgrade, the export, `top` and the examples

**Found by** model testers of 3db911ab and of its fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `repeated-upgrade-fails-where-the-first-went-back` | A repeat stopped at any damaged step, lest it hide a later one | It stops only if that step has been upgraded | `archive.upgrade.FromC` |
| A killed `upgrade --again` left its parts for good | A repeat removed nothing | It removes parts that have no manifest | `archive.upgrade.InAnyOrder` |
| `verify-passes-a-damaged-list-of-done-tasks` | It never read those files | It does | `tasks_test.py` |
| `verify-checks-one-machine-of-a-gathered-backup` | It kept one receipt for each checkpoint | Each machine's folder is checked against its own | `archive.later.Backups` |
| A rehearsal cut a pipe short in silence | It waits for input for 1 s | It says so | `rehearsal.Surroundings` |
| `export --name` found nothing on a local disk | Those files have only a digest of the name and the members | The error lists the numbers that `--name` takes there | `fields.Exports` |
| Root's `top` called addresses that another user had chosen | It took the only job, whoever owned it | Another user's job must be chosen by an option | `inspect.Forgeries` |
| Interleaved shots refused an odd number of ranks | The check ignored `--interleave` | It does not apply to them | `seismic.Crashes` |
| The ninth eviction ended the Kubernetes Job | Evictions counted against `backoffLimit` | A `podFailurePolicy` ignores them | `schedulers.Kubernetes`, which has no cluster |

With that policy, Kubernetes replaces a pod only once the old one has ended. The others carry its ranks meanwhile.

**Not changed.** `why` sees a job only once every rank has called `halyard_init`, and its error says just that.
