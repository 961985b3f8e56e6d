# A cut-off rank that sent no bad news was never stopped

**Found by** a model, testing 4b7de4a9. 0.3.0 has all three.

| Script | How it showed | Why no report came |
|---|---|---|
| `exec-behind-a-cut-is-never-stopped` | A cut-off rank called `exec`, and what it became wrote beside the new rank for 22 s. 4 of 4. | `exec` ends the detector |
| `blocked-lock-keeps-a-cut-off-rank-running` | A cut-off rank put from a page whose fault never ends, and its other thread wrote on. 3 of 3. | The detector tells nothing while the agent's lock is blocked |
| `fg-continues-ranks-that-were-given-up` | After Ctrl-Z and `fg`, an old rank added a line or two. 2 of 3. | A stopped rank says nothing, and the launcher then continued it |

**Cause.** A rank could outlive its launcher's lease while it was *watched*, which meant only that no bad news had come.

**Fix.** It now needs good news. At each turn the detector writes the end of its own lease into the contact log, or a time long past once it knows of any failure. Beyond the launcher's lease, the guard kills a rank at that time.
The guard no longer peeks at unread reports. [The rule](../old-ranks.md#the-rule) has the proof.

**Test.** The three scripts, in `tests/open`, and the weather `mute` of `overlap_sim`. With the old guard that weather has an overlap in 66 seeds of 200, and now in none of 1,000.

**Cost.** One store for each turn of the detector. A rank that shows no log no longer outlives the lease, so a link that starves the launchers for 3 s restarts it. That is one with a static 0.3.0, or with a clock of its own.
