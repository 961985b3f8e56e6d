# A shot's loop took another's checkpoint

**Found by** [the half-way check](../half-way-check.md). Each case gave a wrong sum with status 0 after one restart.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A short loop before a long one, with the same state | A loop's name had the number of *objects* that the shot had made. Since 08d734b0 a loop that has proved short gets none, but a restart forgets that proof. So the first loop got the second's name, and its checkpoint. | Every loop counts. | `python.ChangedModel` |
| Two loops in a `zip` | Each had an object, and they came back at different steps. | `steps` refuses while the loop before has not begun. | `python.RefusedSums` |

**Limits.** `list(shots.steps(...))` makes the very calls of a loop with an empty body, and `enumerate` those of a right one. [The limits](../../docs/semantics.md#conditions) name both.
One loop inside another is refused only if it has an object, and the message does not say why.
After such a restart the short loop draws a needless note, that a step was saved under another name.
