# Devito's finished shots fill the local disk

**Found by** a model tester of the clients, with `devito-shots-fill-the-local-disk`.

**How it showed.** Twenty shots in turn filled `--checkpoint-dir`. Then `apply` raised `NoResources` in every incarnation, and the job ended.

**Cause.** Each `apply` has an object of its own, outside any loop. Such an object's files stay when it is destroyed, and its destruction fails if its last save has missed the disk.

**Fix.** `apply` does not raise that error. The run has finished, and the launcher has warned that the save is only in memory. Restarts go on from there.

**Still open.** The disk needs room for two checkpoints of every finished run. Once it is full, a new job begins the later runs again.
Removing a run's files as it ends was rejected without being built. The module cannot know when a result is safe, so a job that is killed while it writes one would lose the whole run,
and a program that skips no shots would never finish in jobs that are shorter than its survey.

**Test.** `devito.FullDisk`, and `known_bug.DevitoFillsTheDisk`. **Cost.** None.
