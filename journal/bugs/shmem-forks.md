# Forks that crashed once the static variables had moved

**Found by** the review of `1ca4a8b`, which wrote the script.

**Closed** as [a stated limit](../../docs/openshmem.md). Only for a child that is made by a system call which no imported name shows. These are fixed:

| How it showed | Cause | Fix |
|---|---|---|
| The parent crashed at a fork after `mprotect` (`fork-after-mprotect`, K14) | The copy for the child read a guard page | The handler reads the protections, lifts them for the copy, and gives them to the child |
| The child crashed in another library's handler (`fork-handler-of-library`) | That library was started first, so its handler ran before the variables were in place | The library is linked with `-z initfirst` |
| A child of `_Fork`, `clone` or `syscall` had no variables, nor one forked on a static stack (K14) | No handler runs, or it has no stack | The variables stay where they are if the executable imports one of those, or both `fork` and `makecontext`, or if a library imports `_Fork` or `clone` |

**What remains.** A child still crashes at its first static variable if it was made by an instruction of the program's own, by a shared library's `syscall`, or by a library that was opened after `shmem_init`.
At such a call the kernel gives the child either the parent's own shared pages, which it would then change unseen, or none. A copy is right only if it is made before the parent goes on, and nothing of the library's runs until then. A seccomp trap
would, but it binds every program that the rank later starts, and userfaultfd's fork event needs `CAP_SYS_PTRACE`. So the only cure is not to move the variables. A library's `syscall` cannot count for that: in Debian 12 the C++ library, libgomp, libnuma, hwloc,
UCX and Open MPI all import it, so hardly a program's variables would move. `HALYARD_SHARE_VARIABLES=off` is the cure.

**Cost.** A fork reads `/proc/self/maps`. Puts to the static variables of those executables are messages, and about ten times slower, also if they use `syscall` for something else. The library's constructors run
before the C library's, so they must not read the environment. A sanitized build is not started first.

**Tests.** `shmem.Forks`. `shmem.InstructionFork` shows that the setting cures the rest.
