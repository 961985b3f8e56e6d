# Replacements that skipped a checkpoint object got its state in the next one like it

**Found by:** not recorded.

**Open.** In part: objects that are made one after another, with nothing to tell them apart. What is left is at the end.

**How it showed.** A group with no directory had two *twins*: objects with equal names, descriptions, options and memory. Every member was put out, as when half of the ranks pause. The replacements
made only the second, or restored the two in another order. The second then got the first's state, with no error. And if they skipped a finished piece of work, the piece after next got the interrupted one's.

**Cause.** It came with [the fix for that pause](half-of-the-ranks-pause.md). With no survivor, twins were told apart by the order of their first restores.

**Fix.** Each part that is left says when its object was made, and how many its process had made and destroyed. If the replacement has done the same before it restores any, each gets its own, in whatever order they are restored.
If not, and the predecessor had twins, every member gets `HALYARD_NO_CHECKPOINT`, and the message asks for names. Objects whose memory has other names or sizes are no twins.
The first fix trusted the counts alone, so making another object before the twins, in place of after them, gave one the other's state. The second looked only at the places of twins that had saved. The record now has every twin's place, and a difference is the same error. So, as its cost, are twins beside an object with the same options
that has not been given its memory, which Python does only at an object's first use: nothing shows yet whether that one is a twin.

**Tests.** `python.Twins`. Four of its cases failed without the fix. The rest guard programs that worked: the first fix lost the checkpoints of objects with no twin, if they were made in another order.

**Cost.** Twins that a replacement makes only one at a time are reported as lost when every member is replaced, as they were at `1ca4a8b`. A left part's name has 16 more bytes.

**Left to try.** Twins are also reported as lost if an object with the same options is made or destroyed between their first restores, though the replacement does just the same: `known_bug.python.ObjectBetweenTwins`.
A record of the whole order of the predecessor's calls might cure that. Replacements that make the twins themselves in another order, or that put an object with no memory yet in the place of a twin which they close, make the same calls as right ones, and get the wrong state.

**Tried.** A key by the place in the code that makes the object, to spare such a program. It is not sound: at `-O2`, GCC 12 compiles `for (i = first; i < 2; ++i) restore(make(i))` to two calls.
A replacement that skips the first turn can then come from the first turn's place, and would get its state.

**What is left, and why.** Both remainders need work that has no `name` or `description` of its own, and a group that loses every member.

| The predecessor | A right replacement | A replacement that skips | Both get |
|---|---|---|---|
| Had twins, made one at a time | Makes the first, and restores it | Makes the second, and restores it | An error, though the first could have had its checkpoint |
| Had finished its only object's work, and had not yet destroyed it or restored the next | Makes that object again | Makes the next | That object's state, which is wrong for the second |

In each row the two make the same calls, from one place if they are in a loop, so no rule can serve both. Refusing in the second row would lose the checkpoint of every program with one object. A program that makes each
object ahead of time, while it works with the one before, has the same gap. A directory has the same rule: an object resumes from the files of an earlier one with its name. `known_bug.python.SkippedOnlyObject` shows the second row.
