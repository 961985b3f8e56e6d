# Which checkpoint to restore, and when to save one

Checkpoints used to be [the example's own code](seismic-checkpoints.md): a blocking copy to the next host, then a barrier. Two adjacent hosts
lost everything, and a program that recovered needed 60 lines. Moving them into the library, and into the background, raised three questions.

## Which generation wins

A save ends with a vote, an all-reduce. A failure can end that at some members and not at others, and a replacement remembers nothing.

1. **The newest that any survivor knows was saved.** It is wrong. The top of the tree has the result first, reports "saved" to its program, and
   dies. No survivor knows, they restore the one before, and a checkpoint that was reported has been lost.
2. **Two rounds, reporting only after the second.** Right, but each save takes one more round trip of the tree.
3. **The newest that can be reassembled.** A half-sent generation may be just decodable. Choosing it drops the older one, which had its
   full redundancy, and one more loss then breaks the promise for that older one.
4. **Each member proposes the newest generation that it has *completed*, and the oldest proposal wins.** Chosen. A reported generation was
   complete everywhere, so nobody proposes an older one. A winner is complete at every survivor, so it is as safe as a reported one, whether or not
   its vote ended. It needs no commit record, in memory or on disk.

A trap that we found on paper: the loser must be dropped *before* the restore's next collective call. Otherwise one member can still hold an
abandoned generation while another has completed a newer one, and the oldest proposal is then one that most have thrown away.

Placement changes when ranks change machine, so a restore cannot compute who holds what. Gathering everyone's holdings would be about 650 KB at each
of 4,096 ranks. Instead the members merge a bitmap of who is missing (512 bytes), and then a table with a row for each missing member only. A
restore from memory is five all-reduces, of which only the bitmap grows with the job.

## Agreeing on the step

An interval in seconds, or a drain, needs all members to pick one step, while they are up to 48 steps apart on a 16 x 16 x 16 grid.

- **An all-reduce at each step** makes every step wait for the slowest path of the tree. Rejected on paper.
- **Fixing the next step when a save ends** costs nothing, but a drain would then wait for up to a whole interval: 27 s with 64 MiB of state.
- **A request that freezes everyone** has no idle cost, but needs a thread that always listens, and members must stop until it is settled.
- **A poll in the background, read one period later.** Chosen. It is four small all-reduces a second, and delays a step only if the members are
  a quarter of a second apart. On sixteen machines, `halyard drain` took 0.96 s from the command to the ranks' exit, and the job was stepping again from
  the same step 0.6 s later.

The poll also carries a full disk, so that every member gets that error at the same call.

### Several objects in one thread

A thread that stands still in one object never reaches the next. The object that hears of a drain therefore enlists the thread's others, and each saves at its own next step call, the only moment at which its memory is known
to be whole. They save in the order of the program's loop, beginning with the first. Beginning with whichever heard first would save two objects a step apart. Objects of groups with other members are left out: a member of only one group
would stand still while the rest still needed its strips.

## Rebuilding

After a restore the replacements hold no shards. We save the same snapshot again, as a new generation. That is no new code, and it follows ranks that
have changed machine. Since a save sends [only what its holder lacks](checkpoint-pacing.md#only-the-changes), just the missing shards travel.

We first meant to leave all of it to the background. But the example's old test kills a rank a few milliseconds after each recovery, 24 times, and
three such kills before one rebuild ends would lose the checkpoint. So a restore waits up to 0.5 s for the rebuild, at full speed. For blocks of
64 x 64 x 64 cells that is enough.

## The loop

A callback would have hidden the most, but does not suit Fortran's host variables or C++ exceptions, so the call is a `while` condition. Two things make
it right without more rules:

- **It keeps the initial state.** The alternative, "initialize again if the step is 0", is a silent wrong answer for whoever forgets it. The copy leaves
  out pages of zeros, and is dropped after the first save.
- **`halyard_checkpoint_create` refuses a job that was not joined by `halyard_init_resilient`,** if ranks can be replaced. We wanted set-up to survive
  failures with no call at all, but that changes what `halyard_alloc` promises to existing programs: it would no longer be a barrier.

`halyard_checkpoint_add_grid` saves the arrays that the fields have at that moment. Our first plan was to follow each field's binding. That restores
into the wrong array in a replacement, whose fields are still bound as they were at set-up.

## Can the tests fail?

We planted six bugs, and ran `tests/checkpoint/faults_test.py`.

| Planted | Noticed by |
|---|---|
| The newest proposal wins | `Losses`, `RandomKills` |
| An incomplete generation is proposed | `Losses`, `RandomKills` |
| A shard is announced before it has landed | `RandomKills` |
| A file's checksums are ignored | `Directories` |
| No rebuild | `Losses`, as a hang |
| Only generations known to be saved are proposed (option 1 above) | **Nothing.** Random kills never met that window. A test now holds the vote's result up on the wire, and it fails with this bug. |

With `CHECKPOINT_FAULTS=200 CHECKPOINT_SEED=11`, the three `RandomKills` tests made 600 kills of ranks and hosts, with no violation.

## What an independent check found

- A group whose members were all replaced said that nothing had been saved, and ran from step 0. Its memory of having saved had died with it.
- A member whose body failed went on to finalize, and the others took that for the end of the work.
- Draining three hosts of four left the survivor with one shard of the two that were needed.
- On a full disk the marker could not be written, so a shared directory was taken for a local one, and its files tripled.
- A program that ignored a full disk, as it may, still got that error from the loop's last call.

Each now has a test that failed before.

## What it does not do

- Only a group's own members hold its shards, because a holder in another group would make one group's failures the concern of two. So a group
  on one host has no protection from that host's loss, except a shared directory.
- A member talks to ten more ranks than before. A lasting cut between two of their hosts now evicts one side, as a cut between halo neighbours does.
- Files are written whole each time, though only the changes cross the network.
