# A Python state with levels and views of them was restored wrongly

**Found by** a tester of the clients.

**How it showed.** After one crash, with status 0 (P82, P139):

| The state had | Gave |
|---|---|
| Two symmetric levels that swap, and a flat view of each | `[54 55 53]` for `[60 1060 2060]` |
| `levels[0]` and `levels[1]`, which swap, and then `levels` | 0.358184 for 0.357767 |

**Cause.** The restore looked for a view's place only at the first entry that began there, which had another shape. And it wrote the entries in the state's order, so the whole array went over its halves.

**Fix.** It takes the first entry at that place which fits. Levels that lie in a later entry get back the places in it that they had at the save.

**Failed attempt.** Writing larger entries first. A tester of the fix showed that the halves of `levels` were then exchanged, in a program that chose them by the step's number and had been right.

**Tests.** `python.InOneArray`, and the first case of `python.SymmetricLevelsInTheState`. Both failed without the fix.

**Cost.** None. If `levels` comes first in the state, the other two stay with their arrays, [as private levels do](python-private-levels.md), so its halves may have changed places.

**Since then,** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array) has removed the cause, and this fix with it: the library restores straight into the program's arrays.
