# An upgrade of 0.2.0's checkpoints blocks a job that 0.2.0 resumes

**Open.** Models found these, testing 37323776 as its users would. The paths and lines are that commit's. Most causes come from reading and from a control. The last section has one that is fixed.

**What would fix them.** A converted label must keep what the old files say of their ancestry and distance, and be the same in every place. The upgrade must need no more of a file system than a job does.

Each script is [an expected failure](../../tests/open/README.md), `known_bug.NAME`, unless its row says otherwise.

## A job hangs, ends or is refused

| Test | How it shows | Cause |
|---|---|---|
| [`upgrade-makes-a-stale-disk-the-furthest`](../../tests/open/disks/upgrade-makes-a-stale-disk-the-furthest.py). It needs an installed 0.2.0, so only a run by hand shows it. | 0.2.0 runs one loop whose steps go up and down in turn, on three hosts and a spare. A host is lost on the way down, after 80 steps, and the job is killed on the way up, after 330. After `upgrade` on all four disks the job is refused: "only 1 of the 3 disks that held step 20 are in this job; add the other machines", which are there. The cure that it offers, `HALYARD_FORCE_RESUME=on`, goes back to 80. 0.2.0 resumes at 330 from a copy of the same disks. 3 of 3 runs. | tools/files/old_label.cc:56 gives a disk whose last saves fell a distance of about 2^62, even where format 4 has recorded the true one, so the old disk beats the others. Confirmed by the control. |
| [`upgrade-splits-one-checkpoint-into-two-branches`](../../tests/open/disks/upgrade-splits-one-checkpoint-into-two-branches.py). It needs an installed 0.2.0, so only a run by hand shows it. | 0.2.0 has saved to `--checkpoint-dir` and a shared directory, each with room for three checkpoints. After `upgrade`, and `remove --yes`, on both, the job warns that it "also holds step 50 of another job" as it resumes from that very step. That place's two old checkpoints are never removed. So from the second save on the local disk gets nothing (5 of 6), or the job fails with "No space left on device" in the shared directory (1 of 6). 0.2.0 goes on from the same files. journal/upgrading-in-place.md admits only the warning. | `label_of` (tools/files/old_label.cc:62) makes the timeline from each place's own lineage and run, so the two copies of one checkpoint are on unrelated branches, and a random number breaks the tie. Confirmed by the control. |

## What was tried

**The stale disk.** Format 4's recorded distance was kept wherever the disk has no file of format 3. That passed the script, and failed `archive.upgrade.Backups` and `archive.upgrade.Countdowns`: a backup of format 3 then beats its own descendants.
A disk with two falling saves looks the same whether its loop began in format 3 or turns round later, and disks are upgraded apart. So it was undone. Leave the disk of a host that was lost out of the first job.

**The two branches.** A job could take two upgraded checkpoints of one step and count for copies. But two branches can agree in both, and one would then be removed. The two places' checksums are made differently, so they prove nothing. Remove the older place's steps with `--step` once the job has saved.

## Fixed

[`upgrade-fails-where-there-is-no-rename`](../../tests/open/disks/upgrade-fails-where-there-is-no-rename.py), by hand only. `upgrade` failed with "Function not implemented" on a mount that has no rename, which a shared directory may lack, and the job was refused until then.
There it now writes the new manifest under another name first, replaces the old one, and removes that copy. An upgrade that is killed in between is finished by the next. A local disk still needs a rename, as a job does.
