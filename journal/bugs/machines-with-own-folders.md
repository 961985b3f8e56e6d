# Machines with working directories of their own were refused in another order

**Found by** a model that read [the rule for folders](folders-and-copies-of-a-command.md). There is no script.

**How it showed.** With no `description`, such a job resumed only if the same machine came first.

**Cause.** Only the first member's folder was recorded.

**Fix.** If every member is in its launcher's working directory, and those differ, the set of them is recorded too, and an equal set is enough. Folders that a wrapper chooses do not count so, since they may say what each rank is to do.

**Test.** `checkpoint.OwnFolders`.

**Cost.** One more collective step at such a job's restore. Another first machine together with another set, or another launcher, still needs a `description`.
