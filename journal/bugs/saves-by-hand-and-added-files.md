# Some saves by hand, and added files, can still repeat or lose a line

**Found by** the model that built [side files](../side-files.md), from the rule itself. Each ended with status 0, as in 0.3.0. The plain form of each is now named or right, and `files.Points`, `files.AddedDisks` and `fixed_bug.declared-cross-remove` test that.
What is left has an expected failure among `known_bug.files`.

| Program | Now | What is left, and why |
|---|---|---|
| A step saves by hand for the next step, and then writes its line. The job fails before the next step call. | The next step call, or the writer's interruption, leaves a mark, and the job ends with 65. | The writer itself is killed, and the program never saves by hand again. It then leaves just what a right one does. Doubting each save that has no mark would fail every job that saves and stops. |
| A step call, a line, and a save by hand for the same step, which the restart does not repeat | If the repeated step begins with the saved bytes' last lines, and its first stands there only once, the job ends with 65. | Lines that are all alike, or dated. The length at the step call would settle it, but takes a flush at each step, and in Python a search for wrappers. |
| A loop with no step calls writes a heading at the top of its body, to a file that was open before. | Likewise, if the first new line is the loop's first, and stands only once. So a trace of zeros is not blamed. | A heading with a date, or with no newline. No call marks where it ends, and a step's line differs from the first as well. |
| Another rank removes a closed file around its own step call. | A member whose steps have removed another's file waits for the save's vote, and from then on all meet. | The first such removal of a job. And a slow remover's file comes back from the first save, whose writer has looked too soon: a model tester's `removed-declared-file-comes-back-from-the-first-save`. The remover could note the name and remove it again, but cannot tell it from a new file of that name. To meet at every save would stall programs in which one member needs another's next step. A link at each closing would make `gzip` refuse the file. |
| Steps append to a file from `halyard_file_add`. | One that is open for appending at a save is named if it is longer at the restart's first step call. A calm run cannot warn, since the program may cut it back itself. | One that is opened anew in each step, or whose writer seeks to its end: writes by place grow a file too. |
| A kill comes while HDF5 changes the index of such a file. | | A copy at each save would cost what a restart of a declared file does. ext4 and NFS 3 have no shared extents, and ranks that share a file have no common moment at which to copy it. |

The second and third checks are guesses, so they only refuse, and never drop a byte.

A loop with no step calls that opens a file after its restore [ends with 65](declared-files-at-their-edges.md#open-with-no-fix) though the file may be right. A calm run does not warn of it if the file is closed again before the save.
