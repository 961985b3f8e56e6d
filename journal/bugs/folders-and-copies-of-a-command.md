# The first rule for commands took too much for the same, and too much for another

**Found by** models that examined [that fix](another-commands-state.md). The scripts are those of a model tester whose part was the clients, and the first three rows were leads.

| How it showed | Cause | Fix |
|---|---|---|
| A program that reads a file of its working directory resumed another folder's state | The folder counted only if an argument named a file in it | With no `description` it always counts |
| A program that a batch script copies to a new folder was refused, even with a `description` | A program was known only by its path | With a `description`, a file of the same contents is the same program |
| On used local disks, an unrelated program with no arguments was refused as a renamed one | Equal arguments were taken for a sign of that | The contents must be equal too |
| `survey-of-a-like-named-module-runs-no-task` | As in the first row | The same |
| `survey-of-another-link-runs-no-task` | A survey resolved the link by which a program knows what to do | Both the link and its target count |
| `sweep-in-one-script-resumes-other-arguments` | No commands were compared within one `halyard run` | Only an earlier incarnation's checkpoint is exempt |
| `other-arguments-of-another-rank-resume` | Only the first member's command counted | Members that differ are known by a digest of all their commands |
| `like-named-packages-share-a-checkpoint` | The script was looked for at import, when `-m` had yet to find it | It is looked for again when the object is made |
| `python-programs-on-stdin-share-a-checkpoint` | All were called `-` | Each is known by a digest of its compiled code |

Always counting the folder refused machines that each had their own, and came back in another order, as `audit.Trials` showed. It does not count for a local disk that is given as a path within it.

**Tests.** The last four cases of `checkpoint.OtherCommands`, the last of `.OtherSurveys`, and `.HiddenCommands`.

**Cost.** An object's first member reads its program's file, once in each process. A job that gets a new working directory each time needs a `description`, and a survey needs `HALYARD_SAME_WORK=on`.
Members whose arguments differ need a `description` to resume on other ranks. A program that is both renamed and rebuilt starts afresh on local disks, with a warning, and the old files stay.
