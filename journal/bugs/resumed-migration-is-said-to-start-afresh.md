# A migration that resumed was said to start afresh

**Found by** a model tester of the operator's tools, as a lead from `rtm-campaign`. The results were right.

**Cause.** The store warned at the first object that had no checkpoint, if the disks held any other. A loop over shots has none during its first shot, though the loops inside it do.

**Fix.** Only an outermost loop draws the warning, and only if no checkpoint on the disks was made inside it.

**Test.** `migration.Kills`. **Cost.** None.
