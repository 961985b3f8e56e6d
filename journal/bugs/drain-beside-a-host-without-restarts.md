# A drain ended a job in which one host had no `--restarts`

**Found by** a tester of the operator's tools.

**How it showed.** Another host was drained, and the odd host's ranks were told that the job replaces no ranks.

**Cause.** Hosts may differ in `--restarts`, and a drain looked only at its own host's.

**Fix.** The placement says which hosts began without it, and no drain or unasked move is made beside one.

**Test.** `test_no_host_is_drained_if_another_was_started_without_restarts`, in `tests/launch/endings_test.py`.

**Cost.** Eight bytes for each host in the placement. Refusing such a host at the start would have refused jobs that work.
