# `SIGUSR1` killed a rank's wrapper

**Found by** a model that read [the fix for signals](signals-under-wrappers.md). There is no script.

**How it showed.** A program that handles the signal was ended by it under `timeout`, a shell or `| cat`.

**Cause.** It went to the rank's whole process group, and by default it kills.

**Fix.** Under a wrapper, `SIGUSR1` and `SIGUSR2` go to the joined process with its descendants, and to the others of the group that have a handler. If none has joined, they go to those with a handler, with their descendants. If there are none, all get them.

**Test.** A case of `launch.Signals`.

**Cost.** A reading of `/proc` for each such signal.
