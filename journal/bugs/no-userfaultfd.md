# Without userfaultfd, a stopped writer costs itself or its target

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open.** This is what is left of K36 and K37, after [the fix](writer-stopped-inside-a-put.md). That needs Linux 5.19, a filter that allows `userfaultfd`, which Docker's default does not,
and a descriptor for the writer. Without one of those, a process that is paused for over 2 s inside a put on its own host, or with a pointer, is killed by the heap's owner and gets no error.
If it cannot be killed either, the owner makes its heap private and returns `HALYARD_NO_RESOURCES` from then on. The same goes for one that has used its pointer as the local buffer of a transfer over a socket. No wrong byte lands in any of these cases.

**Why.** Then nothing can change the writer's page tables. So either it never runs again, or the owner moves to other pages, and cannot hold its own threads' stores back meanwhile.
Only the writer's own code could do better, from a signal handler or a restartable sequence. The library installs no handlers in a program, and a store through a pointer is the program's own code.
`HALYARD_PATHS=tcp` avoids both.

That argument is complete only for pointers. For puts two cures are untried: a restartable sequence around the copy, and frames in place of direct stores to an owner that can neither cut the writer off nor kill it.

**Tests.** `known_bug.paused_writer_is_killed` and `known_bug.unkillable_writer`.
