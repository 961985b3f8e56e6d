# `halyard drain` succeeded while the machine still had a group's only files

**Found by** a tester of the launchers.

**How it showed.** A group on one host with a local directory was drained, and its replacement was in its set-up. If the drained launcher paused or was cut off for 2.5 s, the command on another host said that the host was drained, and an operator
who then switched it off lost the checkpoint. If that launcher got `SIGHUP`, it said so itself and exited with 0, and the group got `HALYARD_NO_CHECKPOINT`.

**Cause.** The asking launcher took 1.5 s of silence for the end of the hand-over. The leaver reported success for whatever reason it stopped waiting.

**Fix.** The leaver says whether its machine may have an only copy. While it may, only its own word ends the command well. After 15 s of silence the command fails, and says to keep the machine. It also fails if a signal, or
the job's failure, ends the leaver in that state. That launcher then exits with 128 and the signal, or with the job's status. A signal still takes the machine away, as [a notice does](drain-in-set-up.md).

**Test.** `moves.DrainsThatAreCutShort`. All three cases failed without the fix.

**Cost.** A field in the launchers' reply to a drain. If the leaver is cut off just as it ends, the command fails after 15 s, though the machine could go. It also fails for a leaver that dies before its ranks' replacements
have shown whether they use files at all.
