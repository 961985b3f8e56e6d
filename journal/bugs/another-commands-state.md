# A job resumed another command's state

**Found by** model testers of 3db911ab, whose parts were `resume`, `tasks` and the clients. The scripts are `like-named-scripts-share-a-checkpoint`, `profiled-scripts-share-a-checkpoint`,
`renamed-parent-gives-another-runs-state`, `second-job-gets-in-while-the-first-restarts`, `other-arguments-resume-before-the-first-done-task` and `another-program-of-the-same-name-runs-no-task`.

**How it showed.** A job with other arguments, or another script of the same name, went on from what was in a shared directory, and gave a wrong result with status 0. A survey did so too, or ran nothing.

**Cause.** A manifest knew a program by its last name, and nothing of its arguments. A survey's list of done tasks had only the typed words, and did not exist until a task was done.

**Fix.** Both record [the command](../command-identity.md), and refuse another. The list is written when the survey starts. It binds once a task is done or the directory holds a checkpoint.

**Tests.** `checkpoint.OtherCommands` and `.OtherSurveys`. `checkpoint.Format3` resumes files that 3db911ab wrote.

**Cost.** A program that resumes with other arguments needs a `description`. A manifest grows by 296 bytes.

## An edited input

**How it showed.** In the script `finished-job-resumes-on-new-input`, a job ended well, its input was edited, and the same command gave 110, where the two inputs give 100 and 200.

**Fix.** [Inputs can be declared, and a finished job's checkpoints are refused without them](../declared-inputs.md).

**Tests.** `checkpoint.DeclaredInputs`, `.LargeInputs`, `.FinishedJobs` and `.InputsOfSurveys`.

**What has no fix.** An interrupted job whose undeclared input, or environment, is then changed. The right program is one that reads a file which does not decide its result, such as its own log or a list of hosts.
It makes the same calls, and must resume. So such a resumption only says that it has not checked. `known_bug.checkpoint.ChangedInput` shows it, and its control declares the file.
