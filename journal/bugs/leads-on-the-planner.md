# Leads and known gaps of the planner

**Found by** model testers of 3db911ab, and a model that read its journal. None had a script.

## Those with a page of their own

| The case | Outcome |
|---|---|
| Two gaps in Paxos | [Fixed](gaps-in-paxos.md) |
| Departures evict each other, and cached files keep guests out | [Fixed](small-counts-in-the-launcher.md) |
| A task bounces between two broken hosts | [Fixed](failed-starts-stay-on-a-host.md) |
| Three notices lose a checkpoint with no new save | [Fixed](fetch-keeps-its-first-source.md) |
| Two hosts lose one before the spare has its vote | [Fixed](host-lost-before-the-spares-vote.md) |
| `--restarts` runs out between two saves | [Fixed](lost-hosts-use-up-restarts.md) |
| A spare dies as it is chosen | [Fixed](dead-spare-uses-a-restart.md) |
| A drain never returns beside a full disk | [Fixed](drain-never-returns.md) |
| A move repeats a step beside an object that is saved by hand | [Fixed](move-at-the-first-call.md) |
| A move repeats steps of a slow group or of an ended loop, or restarts a program with no loop | [Fixed in part](moves-that-cost-work.md) |
| A task that is cut off is not told | [Fixed in part](cut-off-group-is-not-told.md) |
| A restart across a cut takes two more | [Open](restart-across-a-cut.md) |
| A launcher that is cut off at the end exits with 1 | [Open](endings-behind-a-cut.md) |

## Limits

These were judged by reading the code, and nothing was built.

| The case | Why it stays |
|---|---|
| A launcher that alone has stopped holds up saves and output for 20 s, or while a link is full | Its ranks are heard and it is not, just as behind a full link, which must fail nobody. Nothing is lost meanwhile. |
| A host that is lost with no verdict of silence adds 5 s to the restart | The wait keeps its old ranks from running beside the new. The errors come in time, and a shorter wait is [a matter of speed](../full-size.md). |
| Without `--restarts`, a host that is lost before `halyard_init` or after `halyard_finalize` is noticed after 20 s | No call is waiting, and the short limit applies once one is. A shorter one would end healthy jobs that cannot restart. |
| A drained launcher exits with 0 | It has done what was asked, and cannot know the job's status. Another default would look like a failure to a scheduler. `--drained-status` sets it. |
| A network that drops large packets ends the job after three starts | That is a refusal, which names the cause and the cure. By then one bad host has been set aside, and no restart would help. |
| A kill between a program's last line and its exit fails a job with no restart left | The launcher cannot know that the line was the last, or that the files are whole. |
| Exactly half of the hosts are lost at once | The other half may be running behind a cut. A spare breaks the tie. |
