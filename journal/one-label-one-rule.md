# One label and one rule

*The ranks write one label beside every copy of a checkpoint. One function orders labels, and a job removes only its own ancestors.* The code is `archive/label.h`, `rule.h` and `resumption.h`.

## The problem

Three pieces of code each had an order of their own: the shared directory's history, the store's catalog, and the comparison between the two. Each inferred a checkpoint's past from what it happened to see:
counts of saves, runs, and the steps between two saves. And each removed whatever it took to be *overtaken*. So a wrong choice became a loss two saves later.

Every fix added a clause, and the next tester found the case beside it: [a backup](bugs/further-backup-is-deleted.md), [stale disks](bugs/stale-disks-beside-a-directory.md), [a countdown](bugs/upgraded-countdown.md).
In the last, one damaged byte of a manifest made a job resume from step 10 in silence, and remove steps 40 and 60.

Only the ranks know what they have restored, and which steps they have made since. So they say it, and no place infers it.

## The label

| Field | |
|---|---|
| `point` | A timeline and a count. Each restore begins a timeline with a random id. |
| `ancestry` | For up to 32 earlier timelines, the last count taken from each |
| `distance` | The sum of the differences between the steps of consecutive calls |
| `choice`, `chosen_step` | The user's latest going back |
| `work`, `job` | The start from the initial state, and the job that saved it |

It takes 72 bytes, and 16 more for each timeline. Whose work it is stays beside the label, in the owner and the command: that is a relation with exceptions and messages, and no digest could stand for it.

## The rule

1. The asker's own saves come first.
2. A descendant comes before its ancestors.
3. Between branches the later choice wins, then the greater distance, then the count.
4. Once the job's latest is committed in a place, its ancestors there go, but for the nearest. Nothing else that was committed does.

| Question | Options | Why |
|---|---|---|
| When does a timeline begin? | With each job; **with each restore** | A save can be committed in the directory and missed by the restart. On one timeline that sibling would pass for an ancestor. |
| What if the list is full? | **Drop the oldest;** keep the last of each job | A forgotten ancestor still loses, by distance and count. It is only no longer removed, and it takes 32 restores with saves while its disk is away. |
| How is a choice recorded? | A list of rejected branches; **one rising number** | Two lists can reject each other once the user changes their mind, and a list cannot name a branch on absent disks. A number keeps the order total, so each place can choose alone and the winners be compared. It is at least the clock's seconds, for choices that never saw each other. |
| Is rule 2 needed? | Rule 3 implies it for labels that ranks have written | An upgrade has to guess distances, so it is explicit. |
| And rule 1? | Leave restarts to rules 2 and 3 | A restart would then read a damaged further branch again each time, and could take an intruder's descendant. |
| A manifest is damaged | Guess from its name; **keep the label in the mark too** | A name has a step, and no ancestry. With both copies gone the checkpoint is named at every start, and never removed. |
| A damaged step is left, and there is room for three | Remove it, as before; always keep one fewer; **give up the fallback when a write finds no room** | The damage may be one file that is put back tomorrow. A disk with room keeps its fallback. |

The price of a number is one odd case: a branch with an old choice beats a further one that was begun from nothing elsewhere. The job names the other, and removes neither.

### Choosing an older step

The job saves the chosen state again at once, since one that is killed before its first save would otherwise have recorded nothing.
The loops inside it and after it have checkpoints from the branch that was left, and their names are the same on both. So a process hands the highest choice that it has restored to each later object, which takes only labels that have it.

A scheduler runs a requeued job with the same option. If the step has gone by then, the job goes on from that choice's descendant, and says so. Refusing there would have made the option unusable in a batch script.
A missing step is `HALYARD_MISMATCH`, and not `HALYARD_NO_CHECKPOINT`, which programs take as leave to start afresh.

## The simulator

`Places` in `store_simulation` runs eight jobs in turn, with real stores on two sets of simulated disks, and two real directories. Each job has any of those, or none. Saves are cut short, ranks restart, files are damaged, backups are put back, and users choose steps.
The judge knows each state's true parent and steps, and reads no label. It demands that the best whole checkpoint is taken, that a better one is never passed in silence, that none goes without a whole descendant in its place, and that ancestors do not pile up.

Its first 800 seeds found two faults:

- A rank that went on from the directory told the store that it had accepted. The store then removed ancestors of *its* latest, which was on another branch. In one seed that was the branch's only whole fallback. A rank now accepts only for a descendant.
- A damaged checkpoint that the user's choice had passed over was never named.

**The judge and rejected branches.** It used to want the best whole checkpoint, even one that a damaged choice had left. It now forbids taking such a one, and only for that reason allows a better one to be passed over, or a refusal.
It also checks which choice the work carries on. That is the one thing that it reads from a label, since a choice that was cut short may or may not count. A second test deletes every file of a chosen branch in one place.

**100,850 new seeds removed nothing that was wanted,** and took no rejected branch. 29,100 were of the second test. Eight of those failed among the first 30,350 in all, for two faults of the new [notes](bugs/damaged-choice-gave-way.md):
one hid the warning of a branch that a new choice leaves, and one gave a refusal where a loss was right. The 70,500 after that fix all passed.

A seed takes 55 ms of a core, and no function has over 6% of it. `GLIBC_TUNABLES=glibc.malloc.tcache_count=1000` saved a sixth, in one pair of runs.

## Wrong guesses

- That `HALYARD_SAME_WORK=on` could simply admit every command's checkpoints to the rule. A further backup of a third command then won. The setting speaks only of the command that has saved last, and of those that it followed.
- That a distance must be counted in calls. The sum of differences is the same for a loop that calls at every step, agrees with format 4 for one that counts up, and does not depend on how often a program calls.

## What is left

A program that calls only `halyard_checkpoint_save`, with steps that count down, does not show where it began. Between two of its branches that began afresh with other intervals, the distance can be wrong by the first interval, twice over. Both stay, with a warning.
