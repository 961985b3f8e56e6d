# A rehearsal passed results that were in a file, or were printed again in a later loop

**Found by** a model that read the manual of 3db911ab, and by model testers of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sum that was left out of the checkpoint, and went only to a file, passed | No file was compared | The files that a run writes in and below the working directory are compared, by the rule for lines | `rehearsal.OtherFindings` |
| `rehearsal-excuses-a-wrong-result-of-the-first-of-two-loops` | Each new kind of line in the runs with a restart in a loop counted as an announcement. A restart in the second loop prints the first one's result again. | A kind is excused if it comes before the second restart, or differs between the odd and the even run. One that the undisturbed run lacks is excused after the second restart too. | `rehearsal.OtherWords` |
| A right script of two programs, each with its directory, failed | The scratch folder was named after the object, which both had | It is named after the directory | `rehearsal.CorrectPrograms` |
| `rehearsal-passes-a-result-that-every-restart-spoils`: a line that only a wrong total prints | It passed for an announcement of the restart | A restarted rank marks its standard output at a loop's last step. A new kind of line that comes only after that mark fails. | `rehearsal.Results` |
| The same script, with the total appended to a file | The file differed between the first two runs, and was dropped | What each run adds is compared, if it has as many lines. A log has more after a restart. | The same |
| A sum in a line with a time | The whole line was dropped | After the mark, each number that the runs with no restart share is compared, unless a unit of time follows it or it counts the steps that were timed | The same |
| `rehearsal-refuses-a-timing-line-with-a-count` and `rehearsal-takes-min-for-minutes`, from a model tester of that fix | Only the loop's length was such a count, and `min` was a unit | So is any whole number that has shrunk by whole steps' worth. `min` is no unit. | The same |
| A sum in a linked folder | Links were not followed | They are, after all other folders, unless they lead to one above the working directory | The same |

The files are found by their dates, in a walk before and after each run. `fanotify` would find those elsewhere, but needs root, and `inotify` needs the same walk.

**What stays.** A rehearsal is a test, and says what it has tried: how many files, which of over 16 loops, and that it took only task 0, or only last lines.
Output that goes through a filter gets no mark, so only the older rules hold for it. A count of restarts that is printed after the loop cannot be told from a result, and fails. Nor can a log to which each run appends one line with its own count of steps (`rehearsal-refuses-an-appended-log`): a counter that was left out of the checkpoint writes the same bytes. `known_bug.rehearsal.AppendedLog` shows it.

**A lead that does not happen.** A rehearsal was thought to miss unnamed writes to a tracked array. Saves now compare such arrays in full.

**Cost.** Each run lists up to 100,000 entries twice, and reads what was written. A log that a restart begins again fails the rehearsal.
