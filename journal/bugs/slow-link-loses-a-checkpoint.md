# A restore flooded a slow link, and gave a whole checkpoint up

**Found by** a model tester of 3db911ab, whose part was `audit`.

**How it showed.** `whole-checkpoint-is-given-up-on-a-slow-link`: 66 MiB that needed 28 s were called lost after about 100 s. `restore-floods-its-own-link`: the repeats made later saves fail.

**Cause.** Each rank's fetch took an answer that was queued behind the other ranks' for silence, and asked again. Late copies were no progress.

**Fix.** A store keeps one account for each other host, and repeats a question only when a later one has been answered. See [the decision](../slow-is-not-lost.md).

**Test.** `sick.SlowLink`. The first script now restores after 33 s, with 82 MiB on the wire for 65 MiB of state and the start of the repair.

**Cost.** At most twice `HALYARD_CHECKPOINT_WINDOW` is in flight between two hosts, for saves and for restores each, where it was one window for each rank.
