# A broadcast wrote to its root's buffer

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `broadcast-writes-to-root`: a root with a read-only buffer of 1 MiB crashed.

**Cause.** Long data goes up to the top of the tree and down to every member, the root included.

**Fix.** The root reads what comes back into a buffer of its own.

**Test.** `collective.Broadcast.OnlyReadsTheRootsBuffer`.

**Cost.** 64 KiB at the root, during the call.
