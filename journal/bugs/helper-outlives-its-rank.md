# A killed rank's helper wrote beside the next incarnation

**Found by** a model tester of [the fix for other process groups](ranks-in-other-process-groups.md), and a model that read it. Script: `killed-ranks-helper-writes-beside-the-next-incarnation`.

**How it showed.** A Python rank ran `timeout 60 ./export`, and was killed. The result had lines twice, with status 0. And a kill took the whole of any stranger's process group that a descendant had joined.

**Cause.** An orphan was known only by the socket to the launcher, which a helper does not inherit. A family was a set of groups.

**Fix.** Every descendant inherits [a mark](../what-a-rank-has-started.md), and a family is the processes that have it. They are killed after any failure of the rank, an exit with an error too.

**Test.** `launch.Helpers`.

**Cost.** `ulimit -x` shows a large number in a rank. A process that changes that limit or its user is reached only through the rank's group, or if it has joined the job.
