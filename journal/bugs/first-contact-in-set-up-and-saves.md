# A first contact across a cut took 60 s, and idle shard holders were evicted

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.**

- Two hosts that had never exchanged data were cut apart. `halyard_group_create` then blocked for 60 s (`set-up-across-cut-answered-after-60s`, K76). So did a checkpoint's first
  save, and the job ended with a spare free (`save-across-a-cut`).
- A cut of 3 s between a shard's owner and its holder evicted one of them, though no save was under way (`idle-checkpoint-pair-evicts`, K27).

**Cause.** Set-up calls and saves connected as `halyard_connect` does. That gives a new peer the start-up timeout, reports nothing to the failure detector meanwhile, and monitors the peer for good.

**Fix.** A save no longer connects. Its first message opens the path, as a put would, and the pair is monitored only while data passes. After `halyard_init`, a set-up call or a recovery sends an
empty write to each new partner, so that a cut stalls it like any other data.

**What is left.** `halyard_connect` is the way to ask for the long grace, and keeps it. So does the final barrier, which must not evict a rank of another group.
So does a recovery in a job of over 32 hosts. All of these [lose it once the route is seen to be open](recovery-across-a-cut.md).

**Tests.** `faults.set_up_across_a_cut`, `faults.save_across_a_cut`, `faults.recovery_across_a_cut` and `faults.cut_between_saves`.

**Why a slow first packet cannot be waited for.** Until it comes, a slow route and a cut look the same from both ends and from every other process, which hears both. A call that is still waiting after 3 s
is a late answer if it was a cut. Opening every route in `halyard_init` would only move the choice: a cut that is older than the job looks the same again. So the longer grace is for those who ask for it.

**Cost.** Where a first packet takes over 2 s, a set-up call or a save now evicts a healthy rank unless `HALYARD_FIRST_CONTACT_TIMEOUT` is set. That has been seen only on
test clusters of [more than 256 machines](../large-networks.md), where nothing tells a slow route from a cut. So a job of over 32 hosts keeps the long grace for one start-up timeout after `halyard_init`,
in which it opens most of its routes, and the late answer remains there. That could not be measured again here.
