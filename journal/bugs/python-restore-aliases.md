# A Python restore wrote into the wrong arrays

**Found by** the review of `1ca4a8b`, which wrote the script.

| Script | How it showed |
|---|---|
| `python-restore-overwrites-input` | A replacement restored into the array that an entry had started from, which the program still read as its input |
| `python-state-view-mid-step` | The failure came while one entry was a view of another, so both levels went into one buffer |
| `python-state-shared-mid-step` | The same with one array in both entries, which raised at every survivor |
| `python-masked-state` | A masked array's mask was not saved |

**Cause.** A restore wrote into whatever the entries held at that moment, which may be the middle of a step, or a replacement's set-up.

**Fix.** The library restores into new arrays, along with a table of what the entries were at the save. Entries whose first arrays have only changed places among them,
both then and now, get the values copied back. So do symmetric ones, for which no new array could stand in. Every other entry gets its new array. Entries that overlapped overlap again, masks are parts of their own, and a field that
was bound to an entry is bound to it again.

**Rejected.** New arrays for every entry would lose symmetric memory, and break a program that works in place and has another name for its array. Giving each entry back the very
array that it held at the save would alias it with a spare level that the program keeps outside the state.

**Cost.** One more copy of the state during a restore, and at the start of `run`. Files have one more part, so those of an earlier build are refused. A program that
replaces an entry must read it from the state again after a restore, as the manual always said.

**Test.** `python.RandomPrograms` holds nine ways of keeping time levels, on random grids, dtypes and views, against a serial run, while every rank is killed once.

**Since then,** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array) has removed the cause, and this fix with it: the library restores straight into the program's arrays.
