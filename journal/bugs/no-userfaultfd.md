# Without userfaultfd, a stopped writer costs itself or its target

**Found by** the developers, who had listed it by `1ca4a8b`.

**Closed** as [a stated limit](../../docs/semantics.md#conditions). This is what is left of K36 and K37, after [the fix](writer-stopped-inside-a-put.md). That needs Linux 5.19, a filter that allows `userfaultfd`, which Docker's default does not,
and a descriptor for the writer. Without one of those, a process that is paused for over 2 s inside a put on its own host, or with a pointer, is killed by the heap's owner and gets no error.
If it cannot be killed either, the owner makes its heap private and returns `HALYARD_NO_RESOURCES` from then on. The same goes for one that has used its pointer as the local buffer of a transfer over a socket. No wrong byte lands in any of these cases.

**Why.** Then nothing can change the writer's page tables. So either it never runs again, or the owner moves to other pages, and cannot hold its own threads' stores back meanwhile.
Only the writer's own code could do better, from a signal handler or a restartable sequence. The library installs no handlers in a program, and a store through a pointer is the program's own code.
`HALYARD_PATHS=tcp` avoids both.

**Tried, and undone.** A writer that could be neither cut off nor killed sent its puts as frames, which the owner can refuse. The owner then outlived it, and such pairs made 2,400 to 3,900 steps a second, against 4,600 to 10,500.
But a tester of that fix showed that [stores through a pointer now passed those puts](store-passes-a-fence.md), with no fault at all, and a first cure for that left a case. Stale data is the worse bug.
Giving such a writer no pointer would be safe, but would end programs that work today.

**An attempt for the writer that is killed.** Frames would spare it too, at that same cost for every job under Docker's default filter. That was the run above, and it was not made the rule: the writer has already failed, and would gain only its error.
A restartable sequence was not built. It starts again only in a thread that its own kernel has stopped, and not in one on a virtual processor that the hypervisor has, so the owner would still have to kill a writer that seems to run.

**Tests.** `agent.writerguard` checks both outcomes, and that nothing lands.
