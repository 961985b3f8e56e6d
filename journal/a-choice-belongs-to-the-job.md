# A choice belongs to the job

**The problem.** `--resume-step` and `--redo` say that some saved work is wrong. In 0.3.0 that was a number in the chosen object's next label, written in the background. Of 1,000 random histories, 97 broke a promise, and
[twelve bugs](bugs/choices-that-were-forgotten.md) were ways in which the number was never written, or never met again.

**The rule.** A choice is in every place before a step is taken, or the job is refused. Every label that is written afterwards carries it. It leaves only work that had begun before it.

| Question | Option | Verdict |
|---|---|---|
| What records a chosen step? | Its checkpoint, saved again and awaited | **Taken.** It was saved again already, and it has shards, receipts and a drain's care. |
| | Only the empty note, which fits on a full disk | It would need a request to every store, with a quorum of its own. And a job whose disk is full can save nothing anyway. |
| What records a fresh start, as after `--redo`? | Save the initial state | An object that is restored by hand has none, and a repeatable loop was promised no save. |
| | A note that rejects, as a chosen step's does | The next job would be refused, where the user wants it to start afresh. |
| | A note that raises the least choice | **Taken.** Inner loops leave one only beside checkpoints. |
| How does an outer loop hear of an inner one's choice? | In the vote of each save, as one more word | **Taken.** It costs no round. The outer loop keeps its own chosen step, so that the same command still goes on from it. |
| How are two objects' choices ordered? | Seconds, and a sleep | Two jobs within a second took the rejected branch. |
| | Microseconds | **Taken.** Numbers of 0.3.0 are all lower, as they should be. The places now [correct wrong clocks](#one-choice-in-the-record). |
| Which work does a choice reject? | Only branches of the same start | A user may choose a step of one start over another start that is further on. That one must stay rejected if the choice is damaged, and a note does not name its start. |
| | All that began before it | **Taken.** A label with no choice has an unused word, which now holds the date of its start. Older labels have 0, and are rejected as before. |
| Two branches have the chosen step | Refuse | Copies that two restarts have made of one step are such branches too, and a user would have to delete one to go on. |
| | Take the later choice's, and say so | **Taken.** |

No format has changed.

## A choice that the job never comes to

A job can be stopped before [a later loop's or a waiting task's turn](bugs/resume-step-of-a-waiting-task-is-forgotten.md).

| Option | Verdict |
|---|---|
| Let the earlier loops' saves carry a choice, or enter the task as a redo | Safe, but every loop in between starts afresh, and so does the chosen one. |
| Refuse the next job until it has the option again | The manual says to leave it out. |
| Keep the option on the disks, and remove it once it is carried out | A disk that was away would send a later job back again. |
| **An *ask*: an empty file with the name, the step and a date, which stays** | Taken. The rule applies it only to labels from before that date, so it needs no removal, and the hosts' stores choose in one pass as before. |

Each founding launcher notes the asks on its disk, and each object notes them in its directory as it opens that. A host that joins later keeps them in memory, so its full disk refuses nothing.
An object hears of its own directory's, of those of the objects before it, and of its members' disks. A job that is refused at the named object notes a withdrawal, so a mistyped step does not block the next job.
All the choices of one job take the ask's date as their number. With a date each, the second of three objects seemed older than the first one's later saves.

A choice goes to the directory first, and is taken back there if the hosts' disks refuse it. Otherwise a job that was refused for one full disk sent the next one back.

It costs a question to the store at each start with `--checkpoint-dir`, a failed `open` for each object with a directory, and two more rounds for each restore beside an ask.
An ask for a directory that the job never opened, with no `--checkpoint-dir`, is in no place that the next job need meet.
`halyard checkpoint list` does not read asks.

## One choice, in the record

A tester then found [six ways](bugs/choices-of-one-launcher.md) in which the choice still belonged to a launcher, a process or a clock.

| Question | Option | Verdict |
|---|---|---|
| How does a spare get the option? | Refuse one that lacks it, as for `--redo` | A spare that has waited since before the job would be turned away. |
| | A host's report, as the date of a redo travels | Ranks start on the record's first version, before any report. |
| | Each founder's application, and so that first version | **Taken.** The job has one date too, so the five minutes' allowance for hosts' dates of one ask has gone. Founders with different lists are refused, where the highest step had won. |
| How are choices ordered? | A later loop must descend from this very choice | A label has one number, which a later choice of its own replaces. It would need a new format. |
| | Read every object's labels in the directory | The later loop may have another directory. |
| | Each place dates a new ask after all that it has | **Taken.** A job comes to a loop only through those before it, and notes its asks in their places. So whoever chooses an earlier loop later on finds them. A step with no name and a redo leave asks too. |
| How does a script's next program hear? | It asks the store | Every process would pay a round trip, and start the store's thread. |
| | With its admission | **Taken.** |

Dates now decide only between events of which no place has seen both: a start from nothing, and a choice on a disk that was away. A start takes the earliest of its members' dates, so that one fast clock cannot shield it.
Where the two are known to have met, the date is not asked: beside an ask in the shared directory, and on a branch of the same start.

## What is left

A choice travels only through processes that share an object. If one group chooses its inner loop, another group hears of it with the outer loop's next save, and may restore a later inner loop before that.
The planner still patches its choice in several passes, and the tools have a rule of their own for what could replace what.
