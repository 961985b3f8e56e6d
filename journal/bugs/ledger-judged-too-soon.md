# A survey wrote, and judged, its list of done tasks too soon

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `refused-second-survey-locks-the-first-out` | A survey was refused its own directory for good. | A second one had replaced its empty list, before it found the directory in use. | The list is written only once the store has searched the directory. |
| `same-work-is-forgotten-for-a-machine-that-was-away` | A machine that had missed the run with `HALYARD_SAME_WORK` kept the survey from starting. | Each launcher judged its disk alone, and a survey noted no pair of commands. | The pair is noted. A host with another command's list waits for the pairs on all disks, and no task begins until it has accepted or refused. |

**Test.** `tasks.OneHost` and `tasks.OtherCommands`.

**Cost.** On several hosts, another command is refused only once the launchers have met. A `--spare` still judges alone, so that a stranger's disk never joins a running survey. Its refusal stops nobody else, and names the cure.
