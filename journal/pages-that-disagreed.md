# Pages that disagreed

A model tester of 3db911ab listed 14 places where two documents contradicted each other. Each was checked against the pages and the code after the fixes that followed.
The stronger promise stayed wherever it had become true. [Another page](narrowed-promises.md) shows why it cannot for whom an error names, old ranks and a refused call.

| Subject | Outcome |
|---|---|
| Another description or program | The header and the manual now agree. A shared directory refuses it. On local disks it is other work, and the old files stay. |
| A second job in a directory | The stronger holds: it is kept out [while the first restarts](bugs/claim-between-incarnations.md). One that [sees no lock](bugs/second-job-that-sees-no-lock.md) is an open bug. |
| Whom an error names | The weaker. A caller that is itself cut off [cannot know](bugs/error-names-a-healthy-rank.md) that its peer lives, and must answer in 3 s. Its error has a cause of its own. |
| Old ranks | The weaker. Nothing of theirs lands, but no library can keep a woken process from writing a file before its next call. |
| Half of the hosts | The stronger: a spare breaks the tie. The pages on failure, limits and checkpoints now say so. |
| Spares for one host | The weaker. Such a job has no rendezvous, and `--spare` is refused. The page on checkpoints was wrong. |
| `SIGTERM` with no restarts | The stronger: ranks with a loop save first. The table of endings had left that out. |
| Pauses in turn | The weaker. If all the rest pause next, [no rule can keep the first](bugs/two-pauses-in-turn.md) and the 3 s too. The changelog has the exception, and the limit has both overlaps. |
| A cut of TCP at `halyard_connect` | The stronger, as `faults.connect_across_a_cut.relayed` shows. The header speaks only of a job with no relay. A cut [behind a full link](bugs/no-relay-behind-a-full-link.md) is an open bug. |
| A refused call | The weaker for collective calls, since a member that went on would be one call behind. The header of statuses now says so. The stronger for `halyard_free`, which breaks nothing. |
| The worst delay | The README names both the 60 s and the cut in stages. |
| `oshrun` | It takes no host file, and the manual now says so. Its message no longer says that Halyard starts no remote shell. |
| `halyard_connect` in Fortran | The module lacks it. The manual now says that the module has most of the C API, and how to call the rest. |
| No weakening | Version 0.2 did weaken Apart, as its changelog says. The sentence binds later releases, and now says so. |
