# `oshrun` shared its variables with the program

**Found by** a tester of the operator's tools.

**How it showed.** `oshrun -np 2 -x ranks=3` started three PEs, and a program's own `ranks` or `options` was changed or dropped.

**Cause.** It is a shell script, whose variables had common names.

**Fix.** They begin with `oshrun_`.

**Test.** `test_shares_no_variable_with_the_program`, in `tests/cli/command_line_test.py`.

**Cost.** None.
