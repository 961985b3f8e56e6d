# A job resumed from an old step, though its newest files were whole on its own machines

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** After spares had taken over, or with groups on each other's machines, the same commands resumed from an old step or from 0, with no error: `files-stranded-on-spares`,
`resume-with-files-on-spares`, `groups-on-other-machines`, `resume-under-other-indices`, `start-again-deletes-good-files`, and the audit's `groups on local disks`. K65.

**Cause.** A restore looked only on the machines where the group now ran.

**Fix.** It asks every launcher of the job, and fetches what it needs. A drained host notes on its disk that the ranks went on, so that a job which cannot reach the later files
gets an error that names the step. In `files-stranded-on-spares` each machine has a path of its own, in a variable. So a launcher also names the variable of its environment that holds most of the path, and the others look under their own values of it. [The design](../files.md) has the one case that cannot be noticed.

**Tried.** At first a launcher looked for a file to fetch by the fetching member's path, though it had found it by the first member's. A random campaign met that as a false read error.

**Cost.** With local directories and restarts, a restore from the directory takes 0.4 s longer, and 10 s longer when it is about to fail. Files that are fetched pass through a hub, and are
in memory twice for a moment. Those that a group has left on another machine stay until it runs there again, or [that disk is full](files-of-other-groups.md). The launchers have five new messages.

**Tests.** `checkpoint.OtherMachines`.
Ten of its twelve cases fail against the library and launcher of `1ca4a8b`. The other two guard what worked there.
