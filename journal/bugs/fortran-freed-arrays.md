# Fortran saved, restored or wrote an array that the program had freed

**Found by** models that tested 37323776 from outside. Each job ended with 0 and a wrong result, though the changelog said that such an array is refused.

| Script | How it showed | Cause |
|---|---|---|
| `fortran-array-that-grows-is-saved-in-part` | `energy = [energy, e]` and one kill gave 61 values for 101 | gfortran calls `realloc` there, and only `free` was watched |
| `static-fortran-saves-a-deallocated-array` | `move_alloc` under `-static-libgfortran` gave 4995 for 5050 | Only code that needs the shared runtime was watched |
| `fortran-add-grid-saves-a-freed-field` | An image of 5e37 for 100 | The free was noted for the grid, and a save asked only about the checkpoint |
| `fortran-write-npy-writes-a-freed-field` | The file held the allocator's pointers | That call asked nothing |
| None; found by reading | A section such as `u(1:n)` of a freed `u(0:n+1)`, an array that grows from no elements, and the restore of `halyard_checkpoint_loop` | Only a block's first address was compared, empty arrays were not noted, and the loop asked nothing |

**The rule.** An array is gone once the block in which it lies has been given to `free` or `realloc`, by any code that needs GNU Fortran's runtime or the module. Every call that would touch it is then refused.
`malloc_usable_size` gives the block's end, if it comes from the same file as `free`. A checkpoint takes over its grid's arrays when the grid is added. A loop asks only at its first call, since a program may free its state after the last step.

**Weighed.**

| Way | Why not |
|---|---|
| Follow the variable's descriptor, as `halyard_checkpoint_add_pointer` does | For a section or a dummy it is a temporary, and a pointer may rightly be set elsewhere |
| Watch `free` in all code | It would slow every library, and change the allocator of one that was loaded with `RTLD_DEEPBIND` |
| Search under the mutex, as before | Any large block must now be searched for, so threads that free their work arrays would queue. The slots are read with no lock. |

**Still unseen.** An allocator that is linked into the program statically is no import, and the manual says so. Nor is a free between `halyard_grid_start` and its wait.

**Tests.** The four scripts, and `fortran.freed` with both runtimes.

**Cost.** With 30 arrays kept, `allocate` and `deallocate` of 64 bytes take 18 to 28 ns, from 14 to 25. For 16 kB they take 62 to 65 ns, from 27 to 32. That is ten million pairs, three runs of each in turn, on a busy machine.
