# Rows that steps add came twice, with status 0

**Found by** the tester of [the cleared snapshots](snapshots-that-another-clears.md). So it was at 48d5a931.

**How it showed.** Each step opens an HDF5 file, an SQLite database, a zip or a tar file, adds a row or a member, and closes it. After a restart the repeated steps' rows were there twice.

**Cause.** [The watch](../files-that-no-save-sees.md#judging) asks whether the first repeated write makes the file longer. These grow by whole pages, chunks or blocks of zeros. A zip file also overwrites its end and is then cut, which looked like writing it anew.

**Fix.** The calls are those of a step that sets its own row, but the bytes are not. A file with the mark of such a *container* has a *fill*: its length, and how much of its last 4 MiB is runs of 16 zeros or more.
It is named if the fill has grown from the save to the restore, and grows again in the first repeated step that opens it for writing. If the program has taken rows out before that step, it has gone back itself.
For a file that no save has noted, its date stands in for the first test, and the fill is taken inside the first `open`.
A database that the set-up opens had no such `open`, and so was missed before the first save. Its fill is now taken at the first step, unless the program has written to it since the restart.

| Weighed, and not built | Why not |
|---|---|
| Name any container that lost steps have changed | That refuses `insert or replace`, and every dataset that is written by place |
| Name one whose bytes the first repeated step changes | SQLite counts its transactions in the file, and rows hold times |
| Count words that are not zero | A small row of SQLite's has 5 bytes |
| Parse each format | Exact for SQLite, zip and tar, but HDF5 would take thousands of lines |
| Use the fill for any file | Ranks that share a raw file write in turn, so a kill between two would be blamed. There the program picks the place, and the length shows appending. |

**Tests.** `files.RowsAdded`, whose 11 cases ended with 0 before, and `files.RowsSet` for the right programs. netCDF's mark is in the list, and was not tried.

**Cost.** An `open` for update makes up to two more reads of 8 bytes. A save reads up to 4 MiB of each container that steps have reopened since the last. From a restore to the next save, each step makes one more `fstat`. None was timed.

## What the bytes do not tell

Steps 0 to 8 and then 5 again, with h5py 3.7. Each step opens the file with "a".

| Each step | Length, and bytes that are not blank, after 8 | After 5 again | Is right |
|---|--:|--:|---|
| Adds a dataset with a new name | 19,080 and 2,273 | 21,200 and 2,488 | No |
| Deletes its own dataset if that is there, and makes it | 19,080 and 2,273 | 21,200 and 2,478 | Yes |
| Sets one attribute to a text | 55,296 and 1,310 | 61,440 and 1,435 | Yes |
| Sets one attribute to a number | 968 and 292 | 968 and 292 | Yes |

We guessed that HDF5 would use the freed room again, and wrote the second as a test of a right program. It is refused, and was so before this change, by its length. The test was taken out. Watching the imports of `H5Ldelete` and `H5Adelete` is the next thing to try.

## Still open

From the rule, not from trials. Wrong with status 0:

- A row of zeros that fits its chunk changes only a count in the file, as does a step that stores its number.
- The row lands over 4 MiB before the end, or in a filling that is not zero, or the first repeated step opens the file and adds nothing.
- The program saves by hand, with no call for each step, and closes the file. Or only a child or a worker writes the file, and no save has noted it.

A right file is named if the kill fell between two updates of the first step that has any after the save. With no save, it is also named if the file was made before the restart, and no step had added to it yet.
