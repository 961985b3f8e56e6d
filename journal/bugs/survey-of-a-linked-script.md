# A survey of another script ran no task, and ended with 0

**Found by** a model tester whose part was the tools, with the script `survey-of-another-script-runs-no-task`. It ran `python3 current/shot.py`, pointed `current` at another release, and ran the same words again.

**Cause.** The launcher resolved the links only of the command's first word, which was the interpreter.

**Fix.** The list of done tasks also says where a link leads, for each argument that is an executable, ends in `.py` or `.sh`, or follows Python or a shell. That goes at the file's end, which earlier readers ignore. A list that lacks it opens as before.
Links to data do not count, since one to a scratch disk may change with every job.

**Test.** `tasks.LinkedScripts`.

**What has no fix.** The launcher does not see a program that is no word of the command, as inside a wrapper or `sh -c`, or behind `python3 -m`. To learn of it, it would have to run a task that is done.
A survey whose link has not changed has the same words, and must skip those tasks. `known_bug.survey_of_a_hidden_script` shows it.

Such a program can be [declared as an input](../declared-inputs.md), which follows links, and a resumed survey with no input says that it has not checked any. `checkpoint.InputsOfSurveys` tests both.
