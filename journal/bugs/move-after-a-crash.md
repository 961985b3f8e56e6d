# A move just after a whole group had crashed left its only files behind

**Found by** a tester of the launchers.

**How it showed.** A group on one host with a local directory crashed, and the launcher was given notice before the replacements had made their object. It exited at once, and the group got `HALYARD_NO_CHECKPOINT` on the spare.
So did a group on two hosts, if both were drained or given notice in its replacements' set-up.

**Cause.** A leaver stays for ranks that have yet to restore, and otherwise counts on the process to hand over. A rank still counted as restored when that process had died.

**Fix.** It no longer does once a process that had named a directory has exited without handing over.

**Test.** `moves.MovesAfterACrash`. Both cases failed without the fix. The tester's two jobs now resume.

**Cost.** Such a move waits until the replacements have saved, even if the directory is shared.
