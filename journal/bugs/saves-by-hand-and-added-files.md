# Some saves by hand, and added files, can still repeat or lose a line

**Found by** the model that built [side files](../side-files.md), from the rule itself. Each ends with status 0, as in 0.3.0, and has an expected failure among `known_bug.files`.

| Program | Cause | What was tried |
|---|---|---|
| A step calls `halyard_checkpoint_save` for the next step, and then writes its line. The job is killed before the next step call, and never saves by hand again. | The checkpoint claims a step whose output it lacks. | The next step call leaves a mark beside the file, and any later such save is seen too. Both give 65. Doubting each save by hand that has no mark would fail every right job that is killed just after one. |
| A step call, a line, and a save by hand for the same step, which the restart does not repeat | The save has the line, and the repeated step writes it again. | If the save is repeated, the file goes back there. Otherwise the length at the step call is needed, which takes a flush of each file at each step. |
| A loop with no step calls writes a heading at the top of its body, to a file that was open before. | No call marks where the heading ends. | Comparing the new bytes with the file's first would blame every trace that begins with zeros. |
| Another rank removes a closed file just after its own step call, before the writer's save has looked. | The save notes that it has gone. | Nothing: the members do not meet at a save. Let the writer remove it. |
| Steps append to a file from `halyard_file_add`, or a kill comes while HDF5 changes its index. | Such a file is never taken back. | A copy at each save would cost what a restart of a declared file does, for each save. ext4 and NFS 3 have no shared extents, and ranks that share a file have no common moment at which to copy it. A longer file proves nothing, since writes by place grow it too. |

These stay too, and have no expected failure yet. A loop with no step calls that opens a file after its restore ends with 65 though the file may be right, and a calm run does not warn if the file is closed again before the save.
A refused job leaves a file with a second name emptied, and its bytes in a side file. A job that ends well removes the side files of an interrupted one that wrote the same name, whose resumption is then refused.
