# The launcher's note could be missing, with no word

**Found by** a model that read the code of 3db911ab.

**How it showed.** By reading. [The note](two-jobs-behind-a-cut.md) that holds back a second job could go with a power cut, and a full disk or another user's folder switched it off in silence. A stalled disk stopped the launcher.

**Cause.** It was written on the launcher's loop, and so never synced. Errors were dropped.

**Fix.** A thread writes and syncs it. The first failure draws a warning, which says to use `--spare`. Ending a healthy job for want of a note would be worse.

**Test.** `JobNotes.ThatCannotBeWrittenSayWhyAndAreTriedAgain`. No test cuts the power.

**Cost.** Two syncs at each change of keepers, in a job that runs mostly on spares. The launcher's exit waits for them.
