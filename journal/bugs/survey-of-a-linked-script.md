# A survey of another script ran no task, and ended with 0

**Found by** a model tester whose part was the tools, with the script `survey-of-another-script-runs-no-task`. It ran `python3 current/shot.py`, pointed `current` at another release, and ran the same words again.

**Cause.** The launcher resolved the links only of the command's first word, which was the interpreter.

**Fix.** The list of done tasks also says where a link leads, for each argument that is an executable, ends in `.py` or `.sh`, or follows Python or a shell. That goes at the file's end, which earlier readers ignore. A list that lacks it opens as before.
Links to data do not count, since one to a scratch disk may change with every job.

**Test.** `tasks.LinkedScripts`.

**Second fix.** This page had said that a program which is no word of the command could never be seen. But its name usually stands in a shell script, or after `sh -c` or `python3 -m`.
The launcher now reads up to 32 such scripts, and the list says where each program behind a link lay. A name that both jobs have, and that leads elsewhere, refuses the later one. `tasks.LinkedScripts` has three such commands.

**Weighed.** Each task's `halyard_init` knows its program, but not the link by which it was called, and many tasks never call it.

**Open.** A name that a script puts together, as in `$release/solve`, is known only by running the script, and so by running a task that is done. `known_bug.survey_of_a_hidden_script` shows it.

Such a program can be [declared as an input](../declared-inputs.md), which follows links, and a resumed survey with no input says that it has not checked any. `checkpoint.InputsOfSurveys` tests both.
