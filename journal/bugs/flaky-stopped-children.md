# Tests that stop a child failed when the shell that started them exited

**Found by** the project's own tests.

**How it showed.** `agent.writerguard`, `agent.slowpeer` and a detector test died of SIGHUP, if `ctest` had been left running in the background.

**Cause.** When a process group loses its last parent in the session and has a stopped member, the kernel hangs up the whole group. The children were in the tests' own group.

**Fix.** Each child has a group of its own, whose parent is the test. No check changed.

**Test.** By hand, since it needs a shell that exits: `setsid -w bash -c 'set -m; agent_test --gtest_filter=*SlowPeer* & sleep 1'`.

**Cost.** None.
