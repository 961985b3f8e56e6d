# A Python state with levels and views of them was restored wrongly

**Found by** a tester of the clients.

**How it showed.** After one crash, with status 0 (P82, P139):

| The state had | Gave |
|---|---|
| Two symmetric levels that swap, and a flat view of each | `[54 55 53]` for `[60 1060 2060]` |
| `levels[0]` and `levels[1]`, which swap, and then `levels` | 0.358184 for 0.357767 |

**Cause.** The restore looked for a view's place only at the first entry that began there, which had another shape. And it wrote the entries in the state's order, so the whole array went over its halves.

**Fix.** It takes the first entry at that place which fits. It writes larger entries first.

**Tests.** `python.InOneArray`, and the first case of `python.SymmetricLevelsInTheState`. Both failed without the fix.

**Cost.** None. Private levels stay with their entries, [as always](python-private-levels.md), so the halves of `levels` may have changed places.
