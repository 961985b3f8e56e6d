# Declared time levels, and state that functions save

## Time levels

**The problem.** A restore gives back arrays, and not the variables that point to them. [The watch](bugs/swapped-levels-at-a-restart.md) turns most swaps into errors, but only Python had a way to avoid them.

A field now has levels, and `halyard_grid_bind_step` chooses by the step's number. `halyard_checkpoint_add_grid` keeps them all, each with its place in the grid, so they need no mark to resume on other ranks.

| When is the level chosen? | |
|---|---|
| By the checkpoint's step call, unasked | A program with no checkpoint would differ, and so would one that exchanges the level that it has just computed. |
| Until the next bind | A program that binds at the end of its step would be right until it restarts at an odd one. |
| **Until the checkpoint's next call** | Chosen, as in Python. That program fails at its first step, with no fault. |

Python's `Levels` is unchanged. It has no logic but an index, since its exchanges are given the array.

**Multiples of twelve.** For levels that are swapped unseen, a save that the library chooses waits for a multiple of 12 steps, or else of 6 or 2. It waits for no longer than the interval, or 0.5 s for a move.
A fixed 12 would put off the save of a loop over shots for hours. The pace is the slower of the mean and that of the last quarter of a second, since a loop's steps may become slow.
In a prototype, 12 of 12 restarts were right with it, and 1 of 12 without. `checkpoint.UnseenLevels` has two, three and four levels at once.

## Functions

**The problem.** A layout had fixed sizes, and an optimizer's history grows.

| Where do the bytes go? | |
|---|---|
| An entry of a stated greatest size | The program must guess that, and every save carries it. |
| An entry whose size changes | The layout would change at each save, and with it the snapshots, the comparison of layouts and the buffer of a restore. |
| The preamble's notes | They are sealed and parsed as a whole, which would copy a GPU's memory about five times. |
| **A tail after the state** | Chosen. An entry of no bytes names each pair, so a program with other functions is refused as before. |

The arrays keep their offsets, so tracked memory and the store's differences work as they did. A snapshot is made anew when the tail outgrows it, with a quarter to spare. The bytes are copied twice, and one copy stays in the process.

The saving function writes to the library. Returning a pointer would leave open who frees it, and would force a GPU's pieces into one buffer.

A rehearsal does not compare these bytes. Equal objects need not pickle alike, so it would fail right programs. It sees what is computed from them.
