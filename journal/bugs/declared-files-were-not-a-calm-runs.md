# Declared files were not those of a calm run

**Found by** models that tested 37323776, with 46 scripts, and with random programs: 106 of 500 got other bytes after a kill, with status 0. [Side files](../side-files.md) has the new rule and its cost.
`files.RandomPrograms` and `files.RandomPowerCuts` hold it to random programs and faults. The other tests are named below.

## The stage was dropped or committed at the wrong time

**Cause.** After a restart the program wrote to memory, and flags decided at each close, call and exit whether those bytes or the file's were right.

| Scripts | How it showed |
|---|---|
| `inversion-doubles-a-declared-file`, `restart-doubles-a-closed-declared-file` | A file that a replay wrote and closed before the first step call had its lines twice. |
| `save-by-hand-repeats-a-declared-files-header`, `save-by-hand-doubles-the-heading`, `short-loop-before-the-steps-doubles-the-heading`, `wrapped-declared-file-gets-its-heading-twice` | A heading stood in the middle too. |
| `resumed-job-writes-its-heading-over-saved-lines`, `destroyed-first-loop-rewrites-the-heading` | A longer date overwrote the first saved line. |
| `close-after-a-rejoin-cuts-off-saved-lines`, `ctrl-c-cuts-off-a-later-loops-saved-lines`, `second-restore-loses-the-reports-saved-lines` | Saved lines were cut off for good. |
| `global-exit-leaves-an-earlier-runs-lines`, `healthy-groups-file-keeps-an-earlier-runs-tail`, `closed-file-never-reaches-the-disk`, `closed-declared-file-still-has-an-older-jobs-bytes` | The file kept an earlier run's result, in two cases with no fault. |
| `output-sent-to-a-declared-file-is-lost`, `restart-holds-a-declared-result-in-memory` | A copy of the descriptor wrote to a dropped stage. A result of 600 MiB was held in memory. |
| `right-declared-file-fails-a-job-on-fewer-ranks` | A file was judged before the work could open it. |

**Fix.** There is no stage. **Tests.** `files.OneLoop`, `files.SeveralLoops`, `files.Points` and `files.Wrappers`.

## Readers saw old bytes

**How it showed.** `rejoin-after-a-failed-init-reads-lost-steps`, `writer-reads-back-nothing-in-a-second-run` and `large-declared-file-reads-back-old-bytes` computed from lost steps' lines, or from none. `fstat` and other processes got an earlier run's length.
The locks that warned readers made `reading-a-file-hangs-without-a-lock-service` and `locking-a-declared-file-hangs` hang, and failed `lost-hosts-lock-fails-a-right-job`.

**Cause and fix.** The file on disk was not what had been written. Now it is, and there are no locks. **Tests.** `files.OneLoop` and `files.Names`.

## The name and the bytes were taken for one thing

| Script | Cause | Fix |
|---|---|---|
| `woken-rank-flushes-over-a-declared-file` | All incarnations wrote one inode. | Each opening makes a new one. |
| `kill-after-renaming-a-declared-file-ends-the-job`, `file-renamed-after-the-last-loop-ends-the-job` | The saved bytes had left with the name. | A side file keeps them. |
| `closed-declared-files-are-lost-in-silence` | Nothing checked a closed file's note. | It is brought back, or named. |
| `declared-file-refuses-a-link-to-scratch` | A link with no target yet was not followed. | It is. |
| `cached-length-ends-a-job-whose-file-is-whole` | `fstat` gave a remembered length. | Every look asks the server. |

**Tests.** `files.Names`, `files.Snapshots` and `files.Mounts`. The last row has only its script.

## A failed write or sync was forgotten

`briefly-full-disk-loses-declared-lines`: `fclose` did not know that C had dropped bytes. `failed-save-drops-a-python-files-lines`: nor did the next save know that Python had.
`failed-sync-is-forgiven`: Linux reports a failed write-back once. `save-succeeds-on-a-disk-that-went-read-only`: `EROFS` was taken for a file that cannot be synced. `done-task-loses-the-end-of-its-added-file`: `halyard_finalize` did not sync added files.

**Fix.** An error stays until the file has gone back, and `halyard_finalize` syncs all declared files. **Tests.** `files.Wrappers`, `files.AddedDisks`, and the full disks of `files.RandomPrograms`.

## A runtime remembered the file as it had been

`declared-text-file-gets-a-second-byte-order-mark` and `restart-puts-a-byte-order-mark-in-the-middle`: Python's encoder believed that it was at the start. `fortran-inquire-gives-a-wrong-size-after-a-restart`: gfortran kept its own length, and whether a line was open.

**Fix.** Both are told when a file has gone back. **Tests.** `files.Wrappers` and `files.FromFortran`.

## What cannot go back was passed in silence

`declared-gzip-file-is-corrupt`, `declared-gzip-file-is-corrupt-after-a-restart` and `restart-repeats-the-heading-of-a-file-opened-in-a-step` ended with 0. A compressor's state is not in the checkpoint, and nothing says where a late heading ends.

**Fix.** A calm run warns, and a job that has gone back names the file and ends with 65. **Tests.** `files.Wrappers` and `files.Points`.

## Added files

| Script | Cause | Fix |
|---|---|---|
| `manuals-hdf5-recipe-loses-rows-in-the-first-shot` | The recipe made the file anew at the outer loop's step 0, and that loop's first call made the library forget it. | The recipe never empties the file. One that is emptied is named. |
| `added-hdf5-file-is-forgotten-while-open` | A collected `h5py.File` was taken for a closed one. | It is flushed through a dataset that is left. Keeping the object alive would keep files open that the program has dropped. |
| `add-file-fails-for-pytables-and-netcdf` | Each has other names for "open" and "flush". | They are known. |
| `paused-hosts-hdf5-lock-ends-the-job` | The paused rank kept HDF5's lock. | Adding a file drops it. |
| `copied-job-folder-ends-with-65` | Another host and inode were taken for another file. | In a new job, one that is as long and no older is a copy. |

**Tests.** `files.Containers` and `files.AddedDisks`.

## What the new rule broke at first

**Found by** a model that tested the side files before their release. The tests are in `files.Names` and `files.Points`, where a row says so.

| How it showed | Fix | Test |
|---|---|---|
| A header that was filled in after the close was undone. | A save compares the date too, and reads a file whose date is too fresh to tell. | yes |
| Another rank read half of a file that was going back. | Closed files go back at the restore, by a rename. | yes |
| A last line that began like the heading was dropped. | The earlier run's later bytes decide, or the file is named. | yes |
| The successor of a removed file was deleted. | It is put back, and named. | yes |
| A job deleted its own result, which a second job had just moved aside. | It takes the name again first. | yes |
| A file that a saved step had closed counted as open for good. | It counts as closed. | yes |
| Side files kept a folder from being removed, and changed a declared input. | They lie in the job's folder. | yes |
| Copies piled up: of what a set-up writes, in jobs with no loop, and after a resizing. | Each is removed. | in part |
| Snapshots that lost steps had removed did not come back: of a closed object, among thousands, or on other ranks. | They do. Among thousands they are also named. | no |
