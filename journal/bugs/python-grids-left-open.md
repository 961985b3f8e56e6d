# A Python checkpoint depended on every grid that had not been closed

**Found by** a tester of the clients.

**Removed by** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array). A restore binds no field, so none is identified. `python.LikeFields` has the case that was left. The rest of this page describes the code and the tests that went with that.

**How it showed.** Each shot of a program made a grid and a checkpoint object, and left the grid open. A replacement that skipped the first shot's job, or a new job that skipped the first shot, got `Mismatch`, and the checkpoint was of no use.

**Cause.** The package kept every such grid, even after its job had ended. It put all their blocks into each array's name, and gave its table a row for each of their fields.

**Fix.** A new job forgets the grids. The names hold no blocks, since [the library compares those](files-of-other-layouts.md) as a set. The table has a fixed room, and names only the fields that are bound to the state. A field is known by its position, as before, if the two processes' lists
of fields are wholly alike. Otherwise it is known by its kind, by whether it was in the state at the checkpoint's first use, and by its position among those that share both. If that does not give just one field, the restore raises `Mismatch`.

That still bound the wrong field if the lists differed, and of two like fields just one was in the state at first use, but not the same one in the two processes: 112 and 37 for 1,024, with status 0.
So a field is also known by the lines of code that made it, and its position among the like fields from those lines. If they made as many in both processes, and this names another field, the restore raises `Mismatch`.
It does not bind that one, since a right program could have made two other fields there.

**Tried.** Like fields were first counted from the newest. A tester of that fix had a replacement make a second grid earlier than its predecessor had: the wrong field was bound, and the result was wrong. They were then known by their very entry, which skipped work may have swapped.

**Test.** `python.GridsLeftOpen`, `python.Restores` for the second grid, and `python.LikeFieldsChangePlaces`.

**Cost.** 8 KiB more in each checkpoint, and earlier files are refused. A program that binds over 128 more fields to its state after the checkpoint's first use may be told to bind them before it. `add_field` takes a digest of its callers.

**What is left.** As in C, files are refused to a job whose open grids have another set of blocks. If a skipped grid's field cannot be told from one that is needed, as when both are bound to one array, the restore raises `Mismatch`. Both are errors, and `close` cures them.
One case is silent. The same lines made `a`, `b` and `c`, with `b` in the state, and in the replacement they made two fields, with the first in the state. If it skipped `a`, as a program with a second grid in each shot does, the first is `b`.
If it skipped `c` and a swap, the second is. Both make the same calls from the same place, so no rule serves both, and the plain one is served. `known_bug.python.LikeFieldsFromOneLine` shows the other.

**Shots on threads.** A tester of the clients ran two, each with its own group. If a replacement's threads made their grids in the other order, each restore bound the other shot's field, in silence.
A field's kind now says whether its grid has the checkpoint's group. `test_shots_on_two_groups_keep_their_own_fields_in_whichever_order_their_threads_made_them` is in `python.Restores`.

A tester of the fixes found that this changed the saved keys, so that an earlier directory was refused if its state had a field of another group. A saved key that names no field is now looked up as the earlier format made it, and is taken if the whole list of fields is alike.
`test_a_directory_of_the_format_that_ignored_the_fields_groups_is_restored` failed without that. Such a directory is still refused by a job that has another list of fields than the one that saved it.
