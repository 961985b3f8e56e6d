# Symmetric levels that swap were restored into other places at different ranks

**Found by** a review of the code.

**How it showed.** In review: two symmetric arrays swapped at each step, and each rank read its peer's. After a crash at an odd step the result was 10 for 12, with status 0.
With one level left out of the state, it stayed so if only some ranks made puts or gets.

**Cause.** A restore copied into whichever array an entry held just then. A survivor had swapped and a replacement had not, so one name meant different symmetric addresses.

**Fix.** The checkpoint records each entry's place in symmetric memory, and a restore gives it that array. If the program holds the array outside the state, the entry gets a private one.
The members then tell each other which arrays were so parted from their entries. If such an array takes turns in the state, a put, get or atomic that names it raises at every rank.
A program whose peers never name its levels goes on, and is right. So does one that puts to an array which has left the state for good.

**Tried.** Keeping every symmetric entry in place: its test crashed only at an even step. Raising at the restore would fail the programs that name no level. Giving the entry its old
array back would make it the same array as the program's spare. Numbering places by the order of allocation swapped the levels of a replacement that had left out a freed block, so a place is an offset in its region.

**Tests.** `python.SymmetricLevels`, and `test_symmetric_levels_that_swap_get_the_same_places_at_every_rank` and the next two in `python.Restores`.

**Cost.** Eight bytes for each entry, and a small reduction after each restore in a program that has symmetric memory. A program that keeps a symmetric level outside the state, against the manual,
and names it at its peers, is refused after such a restore even if it would have been right, as one that picks its inboxes by the step's parity can be.
In a group with a member [in another language](python-with-c.md), each rank knows only of its own arrays.

**Since then,** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array) has removed the cause, and this fix with it: the library restores straight into the program's arrays.
