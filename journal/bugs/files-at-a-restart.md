# A restart doubled, emptied or lost a file's output, with status 0

**Found by** a model tester of 48d5a931: `appended-lines-are-doubled`, `set-up-empties-saved-output`, `ofstream-loses-saved-lines` and `hdf5-rows-are-lost`.

**How it showed.** 107 lines for 100 steps, half of the lines, or 300 of 1,000 rows.

**Cause.** A checkpoint knew nothing of the program's files, and a program had no way to declare one.

**Fix.** [Declared files go back with the checkpoint](../files-go-back.md). Those four programs declare nothing, so each job now names its file and the cure, and ends with 65.

**Tests.** `files.*`.

**Cost.** A right program is named too if no save can flush its file, as with a bare `pwrite`. One call cures that.

## Python's exit

`python-exit-loses-a-files-tail` needed no fault. The package kept each open checkpoint alive beyond the interpreter. An array of the program's own class then kept that module's variables, so its files were never closed.
A checkpoint's arrays need not outlive the interpreter, and are now let go. A grid's must, so the class's module is kept too, which makes Python clear its variables. Plain files are flushed besides.
That comes too late for a compressor, whose own module has been cleared by then: with a grid of such arrays, close a `gzip` file yourself. `files.AtTheExit` is the test.
