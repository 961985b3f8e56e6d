# A job resumed from an old step, though both of its machines had a note

**Found by** the project's own tests.

**How it showed.** `checkpoint.MachinesLeftBehind` failed once: a job resumed from step 20 in silence, on two spares whose files a later job had superseded.

**Cause.** The first job can end after one member has marked its file as saved, and before the other has. Each launcher wrote [its note](files-on-absent-machines.md) for its newest *marked* file. So the newest checkpoint had a file with no note,
which counts as a member that stayed. The failed run's files were not kept, but that state gives the same failure every time.

**Fix.** The note is for the newest file, marked or not.

**Test.** `test_such_spares_of_which_only_one_had_marked_its_last_file_as_saved`, in that suite.

**Cost.** The error can name a step whose save had not ended.
