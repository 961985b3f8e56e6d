# Former inputs

**The problem.** A shot's loop declares the shot's data, and ends. The stack holds its result, but no later job makes that loop again, so [nothing checked the data](bugs/inputs-that-were-not-checked.md).

**The rule.** A part records the inputs of every loop that its process has run, or whose work it has restored. A new job reads those that it has not declared itself, and is refused if one has changed or gone.

| Option | Verdict |
|---|---|
| An inner loop hands its inputs to the one around it | It misses an earlier loop that never saved, and a later inner loop that is restored while the outer one has no checkpoint. Random histories found the first. |
| All that the process has met | **Taken.** The library cannot see which state feeds which, so it may refuse for an input that does not matter. `HALYARD_SAME_WORK=on` answers that, once. |
| Compare sizes and dates only | They differ between hosts, and after a copy. |
| Pass over a file that is gone | That is a guess that accepts work. It is passed over only if another declared input has its contents, so that it has moved. |
| Read them at a restart too | A restart has 3 s, and a calm run would not have read them again. It compares only those that the process has declared anew. |

The list follows the provenance in a part's preamble, where 0.3.0 has padding, so the format is the same. Checkpoints of 0.3.0 have no list, and what they have lost cannot be checked.
After a recut each member checks the lists of the parts that it has read, which are all of them between the members.

What the job makes itself under `HALYARD_TRUST_INPUTS`, such as one file that is staged anew for each shot, is left out. Otherwise no such job could resume.

**Cost.** A part grows by a path and 28 bytes or so for each former input, and inner loops carry the list too. A new job reads the finished shots' data once, in shares, as it does its own inputs.
Since each save copies the list, the time grows with the square of the shots. 2,000 empty shots with an input each, on four ranks and four cores, took 10.8, 12.9 and 13.9 s in 0.3.0. They now took 16.2 s, 19.4 s and, in a run that was cut off, over 20 s.
That is 2 to 5 ms a shot. Untried: encode the list once for the process, and only when it has grown.

**What is left.** A survey's list of done tasks has only the inputs of `--input`, and not those that a task has declared itself.
