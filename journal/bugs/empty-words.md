# An empty word was taken for 0, or for no option

**Found by** a model that tested 04cf411e as an operator, with a shell variable that was not set.

**How it showed.** `halyard checkpoint remove DIR --step "" --yes` deleted every branch that had been left. `halyard drain ""` drained host 0, and `--resume-step ""` went on from the rejected step.

**Cause.** CLI11 turns an empty word into the type's default value.

**Fix.** Every option and operand refuses it, but for the program's own words.

The same tester saw `checkpoint list` and `done` end with 0 though their output had met a full disk. They now fail.

**Test.** `cli.Spellings`. **Cost.** A script that gave an empty value to mean none must leave the option out.
