# An upgrade of 0.2.0's checkpoints blocks a job that 0.2.0 resumes

**Open.** Models found these, testing 37323776 as its users would. The paths and lines are that commit's. Most causes come from reading and from a control. The last section has those that are fixed.

**What would fix them.** A converted label must keep what the old files say of their ancestry and distance, and be the same in every place. The upgrade must need no more of a file system than a job does.

Each script is [an expected failure](../../tests/open/README.md), `known_bug.NAME`, unless its row says otherwise.

## A job hangs, ends or is refused

| Test | How it shows | Cause |
|---|---|---|
| [`upgrade-makes-a-stale-disk-the-furthest`](../../tests/open/disks/upgrade-makes-a-stale-disk-the-furthest.py). It needs an installed 0.2.0, so only a run by hand shows it. | 0.2.0 runs one loop whose steps go up and down in turn, on three hosts and a spare. A host is lost on the way down, after 80 steps, and the job is killed on the way up, after 330. After `upgrade` on all four disks the job is refused: "only 1 of the 3 disks that held step 20 are in this job; add the other machines", which are there. The cure that it offers, `HALYARD_FORCE_RESUME=on`, goes back to 80. 0.2.0 resumes at 330 from a copy of the same disks. 3 of 3 runs. | tools/files/old_label.cc:56 gives a disk whose last saves fell a distance of about 2^62, even where format 4 has recorded the true one, so the old disk beats the others. Confirmed by the control. |

## What was tried

**The stale disk.** Format 4's recorded distance was kept wherever the disk has no file of format 3. That passed the script, and failed `archive.upgrade.Backups` and `archive.upgrade.Countdowns`: a backup of format 3 then beats its own descendants.
A disk with two falling saves looks the same whether its loop began in format 3 or turns round later, and disks are upgraded apart. So it was undone. Leave the disk of a host that was lost out of the first job.

## Fixed

[`upgrade-fails-where-there-is-no-rename`](../../tests/open/disks/upgrade-fails-where-there-is-no-rename.py), by hand only. `upgrade` failed with "Function not implemented" on a mount that has no rename, which a shared directory may lack, and the job was refused until then.
There it now writes the new manifest under another name first, replaces the old one, and removes that copy. An upgrade that is killed in between is finished by the next. A local disk still needs a rename, as a job does.

[`upgrade-splits-one-checkpoint-into-two-branches`](../../tests/open/disks/upgrade-splits-one-checkpoint-into-two-branches.py), by hand only. The two places' copies of one checkpoint got unrelated timelines, since each had numbered its own runs.
One passed for another job's and was never removed, so that place had no room for the saves. A job now takes the disks' copy if the directory has one of the same count, step and distance, and descends from both.
That was at first rejected, since two branches can agree in all three, and the places' checksums prove nothing. But the one that then goes has no more work than the one that is taken, is the same command's, and 0.2.0 would have removed it too.
