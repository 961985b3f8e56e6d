# `oshrun` shared its variables with the program

**Found by** a tester of the operator's tools.

**How it showed.** `oshrun -np 2 -x ranks=3` started three PEs, and a program's own `ranks` or `options` was changed or dropped.

**Cause.** It is a shell script, whose variables had common names.

**Fix.** They begin with `oshrun_`.

**Test.** `test_shares_no_variable_with_the_program`, in `tests/cli/command_line_test.py`.

A tester of the clients found that `oshrun -np 2 a : -np 2 b` ran just two PEs of `a`, with the rest as its arguments. That form is now refused, which `test_says_what_to_use_for_what_it_cannot_do` shows.

**Cost.** None.
