# A shared directory misjudged its mounts, and made a name look absent

**Found by** model testers of 3db911ab, whose parts were `audit` and `operator`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `known-saves-under-an-unmounted-directory` | Saves were confirmed under the bare mount point of a bind mount | Only devices were compared | The mount's id is compared too, from Linux 5.8 on |
| `second-job-gets-in-through-another-mount` | A second job on the same machine fenced a healthy first | One boot id was taken to mean that locks are seen | The device must be the same too, or else the claim is watched |
| `cached-name-makes-a-whole-checkpoint-look-lost` | A whole checkpoint was called missing | A save looked for members' folders that were absent, and the file system remembered that | The first member counts the folders, and nobody looks for others |

**Tests.** `checkpoint.BindMount`, `.TwoMounts` and `.AbsentNames`. The third script changes an argument between its jobs, so it needs `HALYARD_SAME_WORK=on`.

**Cost.** One listing of a folder when a directory is opened.
