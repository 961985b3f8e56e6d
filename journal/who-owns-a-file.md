# Which files on a local disk may a job move or remove?

## The problem

Model testers of 3db911ab wrote 23 scripts in which a checkpoint under `--checkpoint-dir` was deleted, moved or passed over, several with no fault at all. They had one design in common.
A job took up every object that it found. A store inferred what to delete from world numbers, runs and absence. And receipts counted disks without naming them.

## The design

**A job's claim on what it finds rises in steps** (`StoredObject::State`, which now calls them found, copying, keeping and live).

| Claim | From when | What it allows |
|---|---|---|
| None | The files have been found | Nothing. The record notes them, so that a lost host does not take the knowledge away. |
| Copying | Ranks have asked, and their command fits. Or a host goes before any has, and the work has a description. | Copies on this job's holders, with receipts of their own. They are removed if the job ends at this step. |
| Keeping | The same command saved them, and a host is going | Moving them. This covers a long set-up, and tasks that wait or have failed. |
| Accepted | Every member has agreed to go on from them | Removing what has been overtaken |

**One rule removes files** (`store/retention.cc`), and only for a reason that the record states: the survey's own task is done, the same work is on the disks further on, a save was never
committed, or the loop around an inner object has been saved beyond it.

**Checkpoints are ordered by distance,** the steps from the initial state, which each takes over from its parent. A fresh start is another lineage.

**A receipt names the holders.** A job goes on if no more are absent than the code was promised to survive, or if the absent ones are no majority of the keepers.

## Options, and wrong guesses

| Option | Why not |
|---|---|
| Ordering by run | That was the bug: a job that has gone back saves later checkpoints that hold less. |
| Ordering by step, or by count | Steps may count down. Counts depend on the interval, which the library chooses. |
| A lasting id for each disk | A copied disk would have it twice, and the record would need each id before a commit. A launcher's token is already in the ring, so it stays on the disk instead: in each file, and in an empty one if it only vouches for files that it found. |
| Naming every holder | Each host repeats its receipts to the leader, which would get the square of the hosts. A receipt names 48, the keepers first. Beyond those they are counted. |
| No receipts until the ranks have accepted | Tried. Seed 69 of the simulator's lives was refused within the level that its restore had reported, since the receipts still named the older ring. So a copy has receipts beside the older ones. |
| Serving a restore from the old placement, with no copy | Not tried. The spreading is also what finds damaged files before any rank is answered. |
| Always moving a half-written checkpoint to memory at the next save | A later job can often restore it. So only a disk that has lacked room does that. Doing so during a repair broke the record's word in seed 46. |
| The command as the ranks send it, 272 bytes in each label | Resuming on the same six machines sent 28,740 bytes of labels, where a test allows 16,384. The text now has its own length. |
| Not waiting for spares once every disk has been found | The disks that are found may be those of a stray fresh start. So every new job waits 2.5 s. |
| Refusing every unrelated program on used disks | A cluster's scratch disks serve many. It starts afresh, unless it has the same arguments and object name too, and so may be a renamed one. |
| Stopping for any trace of further work on a late spare | One old disk would end a healthy job for work that nobody can restore. It stops only for work that it could have resumed. |

## Under the one rule

The order by distance, and removing what was *overtaken*, gave way to [the ranks' label](one-label-one-rule.md). The catalog still decides whose work a checkpoint is, and whether enough disks are here. The rule does the rest.
`Progress`, the three kinds of "furthest", and the special cases for counting down went. A store removes a file in one function, which asserts one of five reasons.

The hard reason is *unfinished*. A save that was cut short is a sibling of the one that replaced it, and so looks like another branch.

| Try | Result |
|---|---|
| Leave it, unless the leader sees it at the choice | The disks leak: two of the first 166 lives ended with a stale disk's half-written save. |
| Remove whatever has no receipt and is not whole, as the leader used to | That takes a shard of another branch's last save, from a disk that was killed before its receipt. |
| Count any whole checkpoint as committed | The same two lives: a stale disk made an old, unconfirmed save whole, and it stayed for ever. |
| No receipt for it or for any other checkpoint of its branch, and the job is further on | It held for a while. But a branch of one save lost the files of a disk that was stopped between the commit and its receipt. [A proof](#proving-that-a-save-was-never-committed) has replaced it. |

An abandoned branch takes the room of a third checkpoint. So beside one, a disk that has lacked room gives up the fallback as each save begins. Doing so on every disk was the first version; a review pointed out that it lasts for as long as the branch does.

Each piece of a shard carries the label. Resuming on the same six machines then sent 17,820 bytes, where a test allows 16,384. Three fields of a piece were made shorter.

## Proving that a save was never committed

A missing receipt proves nothing. So an earlier job's save goes only if it is *settled*: some job has known the outcome of all the saves of that run, up to it. Receipts carry that on, for the last 32 runs, with the abandoned ones among them.

| Who knows | What |
|---|---|
| The job that saved | All its saves up to the checkpoint whose receipt it writes |
| The next job, if no more of the last holders are absent than was promised, and most keepers are here | The rest: a committed one would be whole |
| The next job, where the work has no receipt at all | The same, by a count of disks that each file carries |

Anything else stays, as another branch does. So a job that never gets as many disks as were promised can leave one partial save for good. So can a first save that reached few disks.

| Option | Why not |
|---|---|
| Confirm a save only once every holder has its receipt | A missing receipt would then be proof, but every save would take a round trip and a sync more. Not built. |
| Never remove an earlier job's save | Each kill during a save would leak a checkpoint |
| An intent before each object's first save | A synced file more for each inner loop and task. The count costs two bytes. |

**The simulator** now marks each file that a record has counted on, and holds every removal in every test to the rule. With the old rule that fails in 2 of 942 seeds of `Cluster`, where the earlier judge, which asked only for the furthest step, saw nothing.

**Three lives kept more than two checkpoints** (21000622, 22100963 and 22110970, at 918d25e2), and the check had been loosened for the first. All had one cause. A save was cut short by a loss, and made again. The lost host's disk later made the first attempt whole,
it won the tie against the committed one, and that became an abandoned branch. A save that its own job did without is now no candidate. The check is strict again.

It then found three leaks in the proof, in 900 lives: a drain under way left half of the keepers on the last holders, though an earlier layout had most; receipts that were written before the job had a run did not name it; and a full disk had left a work with no receipt.

Seed 31004376, one of 1,800 more, failed that check. Its new job had two disks too few when it chose, which is beyond the promise, so the save that the last job was killed in stayed in doubt. One of the two was only cut off.
The record now keeps such a run *open*, with its last holders, and the stores go on reporting its saves. Once enough of those disks are in the job, and none of the saves is whole or has a receipt, it is settled.
A report names the open runs that it answers for, or a stale one could count a disk and leave out its files. A quicker proof was not taken: one holder that lacks its share. That holder may be an old backup.

**Seed 279 of `Cluster` with drains** was refused with every disk that was left. A disk counts as a holder by its launcher's token, and a drain handed on tokens only inside receipts. That disk had been stopped before its receipt. A drain now hands on the tenants too.

## What is left

- Seed 203000063 of `Life`, one of 764 more, keeps a partial save for good. One of three holders was lost, and it was a keeper, while another keeper held no shards. So most keepers were here, but the receipts name only one of them.
  Counting the other is no proof, since a keeper that holds nothing writes no intent of a later layout.
  It and the lost keeper could have committed that save on other disks, and these would look the same. Removing only these disks' files would be safe. But a settled save goes from any disk that comes later, so that needs a second rule of removal, which was not built.
- Seed 310904022 keeps one too, after a job resumed with five of seven disks. It is the only failure in 20,000 new seeds of `Life`, `Places`, `Cluster` and `Resizing`, and fails without the table of states as well. The save had nine holders under a newer layout, and three of those never came back, where two may be lost. So it may have been committed, and keeping it is right: the judge demands too much there, and was left as it is.
- A task's further step on a late spare only draws a warning.
- An inner object's files stay if they were upgraded from format 3, or if the loop directly around it never saves.

## The states, as a table

`StoredObject::state_after` has each move of six states by seven events, and any other stops the launcher. An object with no checkpoint used to be "live", and is now *unsaved*, so a live one always has a checkpoint.
The catalog's editor no longer writes an object's fields. After each event the object asserts that its state, its checkpoints and their sources agree. Test builds also assert after each change that every checkpoint's layout and ring exist.
The planner still fills in the fields of a choice before it proposes it. One type for each state was not built: most fields outlast several states, so each reader would need a visitor.

## Format 5

The mark is `HALYSTR5`. The checkpoint has the ranks' label and its launcher's words. A receipt lists the branches that its job has abandoned, and may be [an intent](bugs/whole-checkpoint-is-refused.md), whose name ends in `.intent`.
It also has the settled saves, and the checkpoint says how many disks it needs. The rest is as in format 4.

## Format 4

The files are [as in format 3](the-store.md#the-files-of---checkpoint-dir), with the mark `HALYSTR4`. The block's text is `store::Trailer` in the launchers' encoding, and `record/catalog/label.h` has its parts.
A new field goes at the end of the trailer, and needs no new format. A folder also has up to 65 empty files `tenant-TIME-TOKEN`.

## Tests

`History` in `store_simulation` has a case for most scripts. `Cluster` gives random jobs random machines, and after each demands that a job with every disk restores the furthest step that was ever on them.
`archive.later` runs real jobs, also on files that 3db911ab wrote.
