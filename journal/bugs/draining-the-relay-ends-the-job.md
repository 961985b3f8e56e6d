# A drain of the relay succeeds, and the job then ends with its checkpoint

**Open.** A model found it, testing 37323776. No fix has been tried.

**How it shows.** Three hosts, no spare, `--restarts 5`. Hosts 0 and 1 are cut from each other, host 2 relays, and the job steps and saves as promised. `halyard drain 2` prints "host 2 is drained" and exits with 0. Hosts 0 and 1 never step again. Each says "cut off from the job", and exits with 1 after `HALYARD_REJOIN_TIMEOUT` (40 s in the script, 15 minutes by default), since the cut lasts. No machine has failed.

**How often.** 3 of 3 runs. `CONTROL=1` (no cut): 0 of 2 runs.

**Cause (by reading).** `plan_drains` (tools/launcher/planner/member_plan.cc) asks only whether there is room. `best_keepers` and `plan_keepers` shrink the keepers to {0, 1} once both are *heard*, and hearing through the leaver's relay counts. `is_needed` does not know that the leaver relays. The two keepers that are left have no majority without each other. The record itself is stuck.

**Idea.** Report relayed peers to the leader. Refuse such a drain, or keep only keepers that reach each other without the leaver (one keeper would do). A notice should meet the same code; not run.

**Test.** [`draining-the-relay-ends-the-job`](../../tests/open/relays/draining-the-relay-ends-the-job.py), which is expected to fail.
