# One rank cleared the snapshots of the others, with status 0

**Found by** a model tester who had only the manual, and ran about 110 small programs in C, C++, Fortran and Python, calm and with a killed rank. Some also met a lost host, a drain, a resizing, tasks and a second job.

**How it showed.** Rank 0's set-up removes the output folder and makes it again, and another rank writes a snapshot at each step. After a kill 20 of 40 snapshots were left, and after a drain 16. So it was at 48d5a931.

**Cause.** A missing snapshot proves nothing, since steps may keep only the last few. So [the watch](../files-that-no-save-sees.md) asked whether the set-up had removed it, but asked only the writer's own.

**Fix.** Two rules.

- The round that ends a restore's comparison now also says whether any noted snapshot has gone. Only then do the members take two more, to swap the keys of those paths, and to say whose set-up has removed each. A file that another rank then writes again is not lost.
- No rank sees a wrapper script. So a note has the time of making of the youngest folder in its file's name. If the file has gone in a restart of the same job, and a folder is now younger, that was made anew.
  Both times are the file system's, so no clocks are compared. If the repeated steps make the folder anew once more, it was they before, and nobody is blamed.

| Weighed, and not built | Why not |
|---|---|
| Blame any missing snapshot, unless steps were seen to remove one | The first removal may come after the save, and users move snapshots away |
| Compare the folder's inode | ext4 gives the same one again |
| Compare the folder's time with the start of the process | One rank's wrapper may be done before another rank starts, and a server has its own clock |

**Tests.** `files.ClearedByAnother`. Its three cases of loss failed before, and three more hold the right programs.

**Cost.** A save asks about each folder in the names of up to 16 files. A restore of a program that keeps only its last snapshots takes two more rounds, of up to 128 bytes for each member. Neither was timed.

## Still open

Each is wrong with status 0, as at 48d5a931.

| Program | What stands in the way |
|---|---|
| A wrapper removes the files but keeps the folder, or clears it for a second job, or the file system has no time of making | It looks like a user who has taken finished output away |
| Each step opens an HDF5 file, an SQLite database, a zip or a tar file, adds a row or a member, and closes it | It makes the calls of a step that sets its own row. The file need not grow at the first repeated write. |
| A step loads a library, which opens a file, appends and closes it before the next save | Imports are turned only at a loop or a save. A wrapper of `dlopen` or `dlsym` would change whose search path counts, unless it jumps on in assembly. That is the next thing to try. |
| A worker was forked before `halyard_init`, and appends | It has no log to write to |
| The program has clang's static address sanitizer | That defines `fopen` in the executable, so there is no import |
