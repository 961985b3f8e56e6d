# Guesses about undeclared files erred both ways

**Found by** models, testing 37323776. All are fixed by one rule: [a file passes only by proof](../files-by-proof.md), which has the cost. `files_model` holds it to every short program.

These were wrong with status 0:

| Script | Cause | Now | Test |
|---|---|---|---|
| `resumed-shot-reads-the-next-shots-snapshots` | A whole file's note had no stamp | It is read unproven and changed later | `files.SameNames` |
| `header-update-hides-doubled-frames` | One write that did not lengthen the file cleared it for good | No "safe" is final | `files.Lost` |
| `work-that-clears-old-snapshots-loses-saved-ones` | Any removal after the restore passed for the steps' own | Steps are skipped at the first step call, and not at the restore | `files.Lost` |
| `file-that-the-work-lays-out-again-is-zeros` | A cut to the noted length passed for going back, and `truncate` was not watched | Likewise, and it is watched | `files.Lost` |
| `inner-restore-hides-a-doubled-line` | An inner restore replaced the pending judgement | Each restore adds an era | `files.Lost` |
| `whole-second-dates-hide-a-doubled-total` | A file's date was compared with the clock | Stamps are compared with each other, and a digest stands in for a recent one | `files.CoarseDates` |
| `many-inputs-hide-a-spoilt-file` | A table of 16,384 paths filled in silence | There is no table, and a full log is a doubt | `files.Lost` |
| `address-of-fopen-hides-doubled-lines` | An import with a stub was passed over, as were pointers in data | Both are diverted | `files.Imports` |
| `profiler-takes-the-watchs-slot` | Imports were diverted once | They are looked at again at `halyard_init` and the first loop, and the tool's function is called from ours | `files.Imports` |
| `contained-child-doubles-lines-unseen` | The child could not reach the log through `/proc` | It needs none, and a child that does not report is a doubt | `files.Lost`, `files.StaticChildren` |
| `spawn-action-doubles-lines-unseen` | glibc opens the file itself | A child logs the files that it has inherited | `files.Lost` |
| `file-in-dev-shm-is-doubled-unseen` | All there passed for shared memory | Only what is mapped, or is open with no stream, does | `files.Lost` |
| K1, K2, K3: histograms, rows of zeros, appends beside another's | Guesses about bytes and dates | Each is an unproven read or change | `files.Totals`, `files.RowsAdded` |
| K4: a line that the set-up appends | It looks like a log of starts | Both are named | `files.Lost` |
| K5: a single snapshot that a wrapper removes | Only series were judged | The first 8,192 are noted one by one | `files.ClearedByAnother` |
| K6: static children, and those without `LD_PRELOAD` | Their folder was searched for doubled lines | The program is named | `files.StaticChildren` |
| K11: a server's clock | Its dates were compared with ours | They are compared only with each other | `files.Shared` |

These were right, and ended with 65:

| Script | Cause | Now | Test |
|---|---|---|---|
| `temporary-file-fails-a-right-job` | A noted file that is missing was "shorter" | A file from `mkstemp`, in a folder from `mkdtemp`, or with the process's number in its name is the process's own, unless the next uses that name | `files.Scratch` |
| `whole-second-dates-fail-a-right-job` | A file that another rank had just made seemed old | The ranks pool what they have done | `files.CoarseDates` |
| `new-file-on-a-server-is-taken-for-an-old-one` | It had no time of birth | It was found empty | `files.NotInDoubt` |
| `sqlite-lock-file-fails-a-right-job` | `-shm` was excused only where it was open | The database is changed in place, so the program must add it. Its `-wal`, `-shm` and `-journal` then go with it. | `files.WriteAheadLog`. The script adds nothing, and so ends with 65 as designed. `files.Databases` has its program, with and without `add_file`, and compares every row. |

## Still open

- [What cannot be seen](../files-by-proof.md#what-cannot-be-seen): `known_bug.files.BareCall`, `known_bug.files.SkipIfItExists` and `known_bug.files.OwnBuffer`.
- A right program that changes a file in place, or reads it back, ends with 65 until it declares or ignores the file. That takes in all of K53.
- If steps remove earlier steps' files, one that a wrapper removes passes for one of those, if the names differ only in their digits.
- Beyond a process's first 8,192 files, one that is written once has no note. Ever fewer of each form are noted, so a wrapper's removal of only a few can go unseen. And if a later shot uses its name again, a right job can end with 65.
