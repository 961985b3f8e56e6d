# Lost hosts used up the restarts of a healthy job

**Found by** a model that read the journal of 3db911ab.

**How it showed.** On 1,000 machines a job [restarted four times from one step](../restart-at-size.md), which `--restarts 3` would not have allowed. There was no script.

**Cause.** The limit is meant for a program that cannot get on, and counted lost machines as well.

**Fix.** Once a world has saved, restarts for lost hosts come on top of the limit. There may be one in a row for each rank, so that a program that brings its machines down still ends.

**Test.** `LostHosts.*` in `record_rules`.

**Cost.** Such a program brings more of them down first.
