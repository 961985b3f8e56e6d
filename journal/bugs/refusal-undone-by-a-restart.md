# A refusal caused a restart, which then let the mistake through

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The scripts are in the table. Each gave a wrong result with status 0.

| Script | Cause | Fix |
|---|---|---|
| `refusals-own-restart-gives-another-programs-state` | A restart took any program's checkpoint of its own job, for the sake of spares with another build | It does so only if the hosts have saved that object too, and its claim was never given up |
| `refusals-own-restart-gives-another-shots-state` | Only the process knew that it had made a like object before, and the next one skipped that | The rank tells its launcher of the refusal, and its exit with an error then ends the job or task |
| `swapped-levels-pass-when-a-task-moves` | The task was tried again on a host that had no notes | That refusal ends it at once. Waiting for the rank's exit lost a race with another member's, in 1 of 40 runs. |

**Tests.** Cases of `checkpoint.HiddenCommands`, `.OwnRestarts` and `.SwappedLevels`.

**Cost.** A program that goes on after such a refusal is not restarted if it later exits with an error of its own.
