# Another user's link led a job to the checkpoints of its user's other run

**Found by:** not recorded.

**How it showed.** A job was given a new directory in a scratch folder that all can write to. Another user had put a link there first, to the directory of an earlier run.
The job resumed from that run's state, and removed one of its checkpoints. A link could also make root's job create its folders anywhere.

**Cause.** Only the members' folders and their files were checked, and those were the user's own. Linux's `fs.protected_symlinks` may be off, and guards only a path's last part.

**Fix.** `Folder` opens each part of the path in turn, and every file is made, listed, opened and removed relative to the folder that it ends at. It refuses another user's link in a folder that all can write to, or in another user's folder below one.
A sticky folder that a group can write to counts as open too; the first fix missed it.
A second fix checked the path and then used it, and a link that came and went got through within 20 tries.
Refusing every link of another user's was rejected: colleagues make them in project folders, and in a user namespace root's own look foreign.

**Tests.** `PlantedLinks` in `checkpoint`.

**Cost.** A colleague's link below an open folder is refused too, by name; give the path that it leads to. Each use of a folder costs an `openat` and two `fstat`s for each part of its path, and up to two more descriptors while it lasts.
A user who owns a folder on the way can still rename what is in it.
