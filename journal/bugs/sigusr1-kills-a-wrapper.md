# `SIGUSR1` killed a rank's wrapper

**Found by** a model that read [the fix for signals](signals-under-wrappers.md). There is no script.

**How it showed.** A program that handles the signal was ended by it under `timeout`, a shell or `| cat`.

**Cause.** It went to the rank's whole process group, and by default it kills.

**Fix.** Under a wrapper, `SIGUSR1` and `SIGUSR2` go to the joined process with its descendants, and to the others of the group that have a handler. If none has joined, they go to those with a handler, with their descendants. If there are none, all get them.

A model tester of that fix showed, in `sigusr1-kills-a-wrapper-with-an-exit-trap`, that bash catches every fatal signal for a trap on `EXIT`. So a process that catches them all counts as having no handler.

**Test.** A case of `launch.Signals`.

**Cost.** A reading of `/proc` for each such signal.

**What has no fix.** A bash wrapper that traps both `EXIT` and the signal does not get it, though its program does. With `trap : EXIT`, the kernel shows `SigCgt: 43817efb` both with and without a trap on `USR1`.
So to send it would kill every script that traps only `EXIT`, as the first fix did. `known_bug.two_traps` shows it, and its control has no trap on `EXIT`.
