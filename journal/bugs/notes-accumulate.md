# Launchers' notes of earlier jobs were never removed

**Found by** a review of the code.

**How it showed.** By reading. A host that leaves a job for good keeps [its note](two-jobs-behind-a-cut.md), and a job with a new secret has another. They stayed in `/var/tmp/halyard-UID` unless the system cleaned that.

**Cause.** Only a launcher that saw the job end, or a later one of the same job, removed a note.

**Fix.** A launcher that writes a new note removes those that are over 30 days old and not among the newest 64.

**Test.** `JobNotes.OfEarlierJobsGoOnceTheyAreOldAndMany`.

**Cost.** A job that has run on spares for 30 days, while 64 later jobs left notes on its first hosts, is no longer protected by its own.
