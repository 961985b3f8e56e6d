# Old and new ranks ran side by side, in three ways

**Found by** a model, testing 37323776. The third had been suspected, as K32. Each gave a wrong result with status 0.

| Script | How it showed | Cause |
|---|---|---|
| `long-failure-timeout-lets-incarnations-overlap` | With a timeout of 40 s, one cut left 1,025 lines for 1,000 records. The new rank wrote from 47.2 s, and the old one until 49.7 s. | The planner waited 1 s after a verdict, or the timeout and 3 s after a closing. The ranks' times are shares of the timeout. |
| `cut-off-guests-run-beside-the-next-incarnation` | One host ran all the ranks, and two spares had most of the votes. When it was cut off its ranks were never stopped, and the result had 397 lines for 250. | Watched ranks outlived the lease without limit, as they would miss the others. There were none. |
| `timed-cuts-let-incarnations-overlap` | A cut-off host came back for 0.45 s while one observer was deaf. Both incarnations wrote for 0.8 s. | The planner trusted the earliest report of a near verdict. |

**Fix.** [One rule](../old-ranks.md) now says how long a silent host's ranks can run. The survivors time them from their last contact, and no verdict counts. Ranks that the keepers could do without go by their host's clock.

**Tests.** `overlap.long_timeout`, `overlap.guests` and `overlap.flicker`, which fail with the earlier code in 20 of 20, 44 of 200 and 41 of 400 seeds. `TimesOfARun.*` has the host's deadlines, and `launch.Overlap` the wait of real processes.

**Cost.** None for a lost host with the default timeout. [The rule's page](../old-ranks.md#what-it-costs) has the other cases. The launchers' messages have changed.
