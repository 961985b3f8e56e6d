# Replacements that skipped a checkpoint object got its state in the next one like it

**Found by:** not recorded.

**Removed** by [knowing each object by its name](../checkpoint-loop.md). A second use of one is refused, with no fault too. `python.Twins` has the cases that were left. The rest of this page tells how it stood before.

It was open in part: replacements that skip objects or make them in another order, and so make the same calls as right ones. What is left is at the end.

**How it showed.** A group with no directory had two *twins*: objects with equal names, descriptions, options and memory. Every member was put out, as when half of the ranks pause. The replacements
made only the second, or restored the two in another order. The second then got the first's state, with no error. And if they skipped a finished piece of work, the piece after next got the interrupted one's.

**Cause.** It came with [the fix for that pause](half-of-the-ranks-pause.md). With no survivor, twins were told apart by the order of their first restores.

**Fix.** Each part that is left says when its object was made, and how many its process had made and destroyed. If the replacement has done the same before it restores any, each gets its own, in whatever order they are restored.
If not, and the predecessor had twins, every member gets `HALYARD_NO_CHECKPOINT`, and the message asks for names. Objects whose memory has other names or sizes are no twins.
The first fix trusted the counts alone, so making another object before the twins, in place of after them, gave one the other's state. The second looked only at the places of twins that had saved. The record now has every twin's place, and a difference is the same error.

The third fix records the *opening*: which objects might be twins when the first was restored. Those include any that has not been given its memory, which Python does only at an object's first use.
A replacement that has the same opening is served too, whatever is made or destroyed later. Before, twins beside such an object, or with one made between their restores, were reported as lost.

Trying all small programs then showed three more faults, in replacements that keep the rules. If the predecessor had restored only one of two twins, whichever was restored first got its state. So it was if it had closed the other unused.
An object that may have twins now goes by its place. And a twin that had saved nothing could take the number of one that had, whose part the launcher then dropped as superseded. It now takes a free number.

That fix turned one error into a wrong state. If a twin had changed places with an object that had no memory yet, and each program first restored the one in the same place, the calls were the same.
Python knows an object's entries when it is made, though it cannot add them yet. So it now names them at once, with `halyard_checkpoint_set_shape`, and a part also has its object's place among those of its shape.
If the two counts disagree, it is the error again. The rule only adds errors, so nothing that was one has become a state. Adding the entries early in place of a new call would not have had that property:
an object that was no longer a possible twin would have let a replacement that skips work take an only object's state.

**Tests.** `python.OtherInAClosedTwinsPlace` and `TwinsWithAShape.*` failed without the shapes. `python.Twins`. Four of its cases failed without the fix. The rest guard programs that worked: the first fix lost the checkpoints of objects with no twin, if they were made in another order.
`python.TwinsAmongOthers` and `TwinsMadeInOrder.*`, whose cases all failed without the third fix. The latter pairs every program of up to three objects, of which one may be destroyed, with every other that makes the same in the same order.

**Cost.** Twins that a replacement makes only one at a time are reported as lost when every member is replaced, as they were at `1ca4a8b`. So is an object that was beside one with the same options and no memory yet, or came after
one that was closed unused, if the replacement makes it in another place. A left part's name has 24 more bytes. There is one more call for bindings.

**Tried.** A key by the place in the code that makes the object, to spare such a program. It is not sound: at `-O2`, GCC 12 compiles `for (i = first; i < 2; ++i) restore(make(i))` to two calls.
A replacement that skips the first turn can then come from the first turn's place, and would get its state.

**What is left, and why.** Each remainder needs work that has no `name` or `description` of its own, and a group that loses every member. `a` and `b` are twins, and `x` has the same options and no memory yet. The fourth row is now only for C and Fortran programs that make all three objects before they add memory to `x` or the other twin.

| The predecessor | A right replacement | Another replacement | Both get | Shown by `known_bug.python.` |
|---|---|---|---|---|
| Had twins, made one at a time | Makes the first, and restores it | Makes the second, and restores it | An error, though the first could have had its checkpoint | |
| Had finished its only object's work, and had not yet destroyed it or restored the next | Makes that object again | Makes the next | That object's state, which is wrong for the second | `SkippedOnlyObject` |
| Made `a`, `b` | Makes `a`, `b`, and restores `b` | Makes `b`, `a`, and restores `a` | The state of `b` | `TwinsInAnotherOrder` |
| Made `x`, `a`, `b`, and restored `a` first, having closed `x` or not | Does the same | Makes `a`, `b`, `x`, and restores `b` first, having closed `a` or not | The state of `a` | `OtherWithNoShapeInATwinsPlace` |
| Made `a`, `b`, `x`, and restored `a` first | Makes `a`, `b`, `x`, and restores `b` first | Makes `x`, `a`, `b`, and restores `a` first | An error | |

In each row the two make the same calls, from one place if they are in a loop, so no rule can serve both. Wherever the answer is a state, the right replacement only repeats its predecessor, or restores in another order, so refusing
would lose the checkpoints of plain programs. The fourth row without the closing was an error before the third fix, for both: its calls are three like creations, and then memory for the second and its restore, whichever program makes them. A program that makes each
object ahead of time, while it works with the one before, has the gap of the second row. A directory has the same rule: an object resumes from the files of an earlier one with its name.
