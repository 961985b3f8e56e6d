# A drain did not hand on the list of done tasks

**Found by** a model tester whose part was the tools, with the script `drains-lose-the-list-of-done-tasks`. Three hosts were drained in turn with status 0. The survey was resumed on their successors, and ten done tasks ran again.

| Trigger | Cause | Fix |
|---|---|---|
| The successors' disks were full | A drain waited for checkpoints and receipts, but not for the list | It waits until one disk that stays has the list, and is refused after `HALYARD_STARTUP_TIMEOUT` |
| The job had fewer `--tasks` than an earlier one | The record took up only this job's tasks, so the rest reached no other disk | The record carries the rest too, and every host writes them |

One disk is asked for, and not all, since any one is enough and a full one would otherwise veto every drain. What must be handed on is fixed when the host's last task leaves it, since in a busy pool the disks always lag.

**Test.** `tasks.HandingOn`.

**Cost.** A drain may wait for one more write. The launchers' messages have two more fields, and their revision is raised.
