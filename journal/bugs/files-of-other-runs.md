# One run restored or removed another's files

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** An earlier run's state won, even in the middle of a job, and the right files were then removed: `old-disk-beats-newer-checkpoint`, `spare-brings-another-runs-state`,
`spare-deletes-another-jobs-files`.

**Cause.** Files of all runs were compared by their serial numbers.

**Fix.** Each file names its [lineage](../files.md), and a run touches no other.

**Tried.** At first only the members knew the lineage. A random campaign then lost a group's only host, and the replacement took another run's files from the spare, or an old step of its own. The launchers now keep each run's
lineage, and whether it has saved since its last restore.

**Cost.** A new format, and the old one is refused by name. Other lineages' files stay until someone removes them. Two messages to every launcher for each restore of a group that has a directory.

**Tests.** `checkpoint.OtherMachines`, `checkpoint.OneDirectory`.
Their cases of other runs' files fail against the library and launcher of `1ca4a8b`.
