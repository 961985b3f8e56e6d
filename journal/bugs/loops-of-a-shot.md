# A shot's loop took another's checkpoint

**Found by** [the half-way check](../half-way-check.md). Each case gave a wrong sum with status 0 after one restart.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A short loop before a long one, with the same state | A loop's name had the number of *objects* that the shot had made. Since 08d734b0 a loop that has proved short gets none, but a restart forgets that proof. So the first loop got the second's name, and its checkpoint. | Every loop counts. | `python.ChangedModel` |
| Two loops in a `zip` | Each had an object, and they came back at different steps. | `steps` refuses while the loop before has not begun. | `python.RefusedSums` |

## Inside `list` or `enumerate`

A resumed loop begins at a later step. `enumerate` then counted from 0 again, and `list` had let the library save steps that were not yet computed: sums of 21 for 30, and 5 for 15.
The calls to the library are those of a right loop, but the interpreter knows who asks for the iterator.

**Fix.** A loop gets an object only if the asking frame stands at `GET_ITER` followed by `FOR_ITER`, and is no generator or comprehension. Any other gets all its steps, and a warning. The group's members vote, since one alone may have a progress bar.
Bytecode that is not recognized counts as wrapped, so a later Python can cost protection, but no answer. `python.WrappedSteps` failed in six forms without it.
The first version knew a comprehension by its code's name. Python 3.12 inlines those, and with 3.14 the inner loop of one passed. Now the loop's body is read. The rule was tried by hand with Python 3.9, 3.11, 3.13 and 3.14, also under a tracer.

| Weighed | Why not |
|---|---|
| A refusal | `enumerate` for a log's sake is a right program |
| Trusting a `for` in a generator, as `tqdm` has | Its caller looks the same with and without an `enumerate` around it |
| A body given as a function | It is safe by construction, but changes every program |

**Cost.** A wrapped loop is repeated whole. One small allgather for each loop that gets an object.

## One loop inside another

That was refused if the loop had an object, since each call of `steps` ended the loop before. A `for` statement drops its iterator however it is left, so `Shots` knows when it is still in the body.
A loop there has no object and takes no turn, and is repeated with the outer step. `python.WrappedSteps` shows it. The members of a group must then all wrap the outer loop, or none.

## Limits

After such a restart the short loop draws a needless note, that a step was saved under another name.
