# After one group's crash, a second group's silence ends a healthy third

**Found by** a model tester of the core, with `second-failure-ends-a-healthy-group`. It breaks Apart. **Open,** and no fix was tried.

**How it shows.** A job without restarts has groups on four, two and two hosts. A rank of the first crashes, and its mates exit. Later the third group's ranks are stopped, or its hosts are lost.
The second group is told that it cannot reach a majority, and ends. It did so in 6 of 6 runs.

**Cause.** [The ranks' majority](../membership-heartbeat-vector.md) is one of the hosts that have living ranks. A healthy host whose ranks have exited has no vote, though its launcher stays.

**A cure** would give those launchers votes, which changes the rule that prevents two sides. Until then, run such work as tasks.

**Test.** `known_bug.groups.SecondFailure`. Its control leaves the crash out.
