# A recut swapped two fields, and filled traces with heap memory

**Fixed.** A model found both, testing 37323776.

| Test | How it showed |
|---|---|
| `growing-swaps-two-fields` | A program took its fields' names from a Python `set`, so each process added them in its own order. After `halyard resize -n 4`, some new ranks had the two fields swapped: means of 929 and 271 for 1200 and 0, with status 0. If rank 0 drew another order, the resizing was refused instead. |
| `longer-traces-resume-as-garbage` | Traces had a row for each step, and the user raised the number of steps. On the same 4 ranks that was refused. On 6 it was accepted, and the new rows held values such as 2.2e131. |

**Cause.** A part was compared only with the member that read it, and pieces were matched by their turn. A member beyond the old size reads no part, and took excerpts by number. Rows were compared only if the part and its reader both had cells.

**Fix.**

- Pieces are matched by name (`pieces_by_name`). Entries that share a name keep their turns, and if two fields do, all fields keep theirs: nothing else tells two such grids apart.
- Every member compares its own layout with the first part's, before any cell is dealt. Since each part also fits its reader, every part fits every member.
- Rows cannot be known from a section with no cells, so the member that takes cells compares them. It notes the misfit and goes on hearing the others, and all refuse together afterwards.

Sending a name with each excerpt was the other way. It would not notice an entry that nobody sends, such as an unmarked one at a new rank.

A member whose state has no bytes, such as one with no receivers, used to take a recut for a plain restore, and left the others' collective steps. Whether there was a recut no longer depends on the size.

**Tests.** The two scripts, and `OtherProgram.EveryByteIsACalmRunsOrEveryMemberRefuses`: 600 random pairs of programs and cuts, with each member's entries in another order, axis order and padding, and with a name, mark, type,
count of components, ghost width, grid size or count of rows changed at all members or at one.

**Cost.** Two more small rounds in a recut. A save and a plain restore pay nothing.
