# A restart doubled, emptied or lost a file's output, with status 0

**Found by** a model tester of 48d5a931: `appended-lines-are-doubled`, `set-up-empties-saved-output`, `ofstream-loses-saved-lines` and `hdf5-rows-are-lost`.

**How it showed.** 107 lines for 100 steps, half of the lines, or 300 of 1,000 rows.

**Cause.** A checkpoint knew nothing of the program's files, and a program had no way to declare one.

**Fix.** [Declared files go back with the checkpoint](../files-go-back.md). Those four programs declare nothing, so each job now names its file and the cure, and ends with 65.

**Tests.** `files.*`.

**Cost.** A right program is named too if no save can flush its file, as with a bare `pwrite`. One call cures that.

## Files that no save saw

A file that a step opens and closes, that a child writes, or that the set-up fills anew or removes, was still wrong with status 0. [The library now watches what is opened](../files-that-no-save-sees.md).
The tests are `files.OpenedBySteps` and cases of `files.FromFortran`, `files.InDoubt` and `files.OneLoop`.

| What stays | The right program that makes the very same calls |
|---|---|
| A step reads a total from a file, adds to it, and writes the file anew | It reads a table, sets this step's row, and writes the file anew |
| The set-up appends a line to a file that no step writes | It keeps a log of its starts |
| A statically linked child appends to a file, and ends before the save | That child, writing nothing. No call of either reaches the library. A `seccomp` filter would tell them apart, at a cost to every job. |

## Python's exit

`python-exit-loses-a-files-tail` needed no fault. The package kept each open checkpoint alive beyond the interpreter. An array of the program's own class then kept that module's variables, so its files were never closed.
A checkpoint's arrays need not outlive the interpreter, and are now let go. A grid's must, so the class's module is kept too, which makes Python clear its variables. Plain files are flushed besides.
That comes too late for a compressor, whose own module has been cleared by then: with a grid of such arrays, close a `gzip` file yourself. `files.AtTheExit` is the test.
