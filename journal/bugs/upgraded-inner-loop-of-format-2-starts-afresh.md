# An upgraded inner loop of format 2 starts afresh in silence

**Found by** a model, testing 37323776.

**How it showed.** D20d084 was killed at step 80 of shot 2, an inner loop named `shot-2`, and itself resumes there. `upgrade` says "shot-2: upgraded step 80", and `list` says "a job takes this one". The job begins that loop at 0, with no word. It also showed in all random runs in which an inner loop had saved.

**Cause.** d20d084 has no `.step-N` in an inner loop's name either (that came with 0215d50f), but src/archive/old_files.cc `refuse_old_files` refuses only `has_format_1()`. So the fix of `upgraded-inner-loop-starts-afresh-in-silence` covers half of the case. After a merge of local disks no old files lie beside the result, so by reading format 1 is not refused there either.

**Fix.** An inner loop is refused beside old or upgraded files of its bare name, in either format, unless a loop around it has that name. The message says how to rename the folder, which resumes it.

**Test.** [`upgraded-inner-loop-of-format-2-starts-afresh`](../../tests/open/disks/upgraded-inner-loop-of-format-2-starts-afresh.py), which showed it in 3 of 3 runs.
