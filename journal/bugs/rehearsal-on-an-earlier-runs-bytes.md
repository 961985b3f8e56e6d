# A rehearsal took an earlier run's bytes for its own

**Found by** a model, testing 37323776 (`rehearsal-takes-the-earlier-runs-rows-for-its-own`).

**How it showed.** A program had left a flag out of its checkpoint, and so a restart lost 43 of 100 samples of a file that is written by place and never emptied. The rehearsal passed.

**Cause.** All runs share the folder, so the first run's samples stood in for those that a later one never wrote.

**Fix.** The files that two undisturbed runs wrote alike are put aside before each further run. If the run makes the same again, the old one goes, and otherwise it comes back.
A file that was there before the rehearsal may be one that the program needs. So one more run tries without those, and any that it cannot make stay in place, which the report says.

**Test.** `rehearsal.Results`.

**Cost.** One more run, if the folder has the program's output already.

**Still open** (K29). A rehearsal takes only task 0, sixteen loops and the files below the working directory, and says so.
