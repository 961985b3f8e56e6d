# Inversions and `halyard-rtm` resumed wrongly, or not at all

**Found by** models that tested 37323776 and 6b79bc46 as their users would. Each script is in [`tests/open`](../../tests/open/README.md), and showed its bug before the fix. [Fortran's freed arrays](fortran-freed-arrays.md) and [the loops of shots](loops-and-sums-of-shots.md) have their own pages.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `more-iterations-replay-another-bands-sums` | A second job with 10 iterations a band for 5 gave 3.055 for 3.142 | A sum was known only by its arrays | [It is known by its function too](../knowing-a-sum-by-its-function.md) |
| `replay-of-an-inversion-trips-the-step-deadline` | Status 124 after one kill | A replay made no step call | A replayed sum counts as a step |
| `inversion-cannot-go-on-with-other-hosts` | The same ranks on two hosts for four were refused | State by functions was taken to depend on every grid's blocks, and on where the ranks were | `Shots` says that its sums do not. A shot's loop has the ranks' hosts in its name, so on others that shot is repeated. |
| `sum-fails-for-good-after-a-full-disk` | Every try gave the first `NoResources` | The round waited for the failed save, and made no new one | A round that is tried again saves again |
| `finished-shot-is-checked-at-its-old-path` | A job on a corrected copy of its data kept the old shot | A finished loop's input was read where the old copy still lay | If the object's own inputs have moved, its counterpart in the new folder is checked and recorded too |
| `moved-model-hides-an-edited-shot` | With only the model taken from a backup, an edited shot passed. A model found it in the first form of the fix above. | That checked the counterpart *instead* | Every copy that exists is checked |
| `rtm-redo-leaves-the-bad-shot-in-the-image` | `--redo 2` with a new file said "4 done", and wrote no image | Every file's date is in the folder's name, so the redone shot lay alone in a new one | See below |

## A redone shot

A survey's folder now notes, for each shot, a digest of all that its image is made from. A redone task links in the done shots that another folder has with the same digest, so the stack is whole again.
If a done task's shot is still missing, as after a change of the model, the task fails and names the tasks to add to `--redo`.

A redo also leaves behind a survey that is unfinished, as when the bad file had failed its task. A model found that refused at first: `rtm-redo-of-a-failed-shot-is-refused`.

A task could not tell `--redo 2` from `--redo 0-3`, so the launcher now gives it `HALYARD_DONE_BEFORE`. Without that, the choice was to refuse every redo of two changed files, or to pass one that leaves the old image.
Taking the dates out of the folder's name was rejected, since an interrupted survey of 0.3.0 would not have found its shots. A folder of 0.3.0 has no digests, so its survey must be redone whole.

**Tests.** The scripts, `seismic.Pools` for the refusal, `python.KilledAtEveryStep` and `python.KilledAtEveryUnsavedStep`. Those kill an inversion on four ranks at each of its 34 places, with and without its shots' own checkpoints, and compare the bits.

**Still unseen.** A finished loop's input that has a corrected copy elsewhere, if no input of the outer loop has moved with it. Only the `description` speaks for that.
