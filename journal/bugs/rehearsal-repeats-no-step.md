# A rehearsal repeated no step, and passed a program whose lines a restart doubles

**Found by** a model tester who wrote a first program from the manual: `rehearsal-passes-doubled-lines`.

**How it showed.** A program appended a line at each of 100 steps. Its rehearsal passed, and a real crash then gave 107 lines.

**Cause.** The first member died as soon as the forced save was committed, while the others paused at that step. The restart therefore went on exactly where the output ended.
And a file to which every run appends was taken for a log, and passed over, whenever a restart had made it longer.

**Fix.** The members go on from the forced save. The first dies at the call that would begin the next save, or at the last step's, after all have flushed their output. So at least one step is repeated, and mostly many.

| Option | Why not |
|---|---|
| Repeat exactly one step | A line that is written at every fourth step is missed three times in four. |
| Suppress the later saves, and repeat half the loop | A right program may act on `halyard_checkpoint_wait`'s word that a step is saved. |
| Fail whenever an appended file is longer | A log has the set-up's lines twice after any restart, and that is right. |

If a file that cannot be compared byte by byte is longer after a restart, one more run is killed right after its save, as all used to be. Lines that only the first of the two has are the steps'. That also finds
doubled lines that show the time. Only such programs pay for the extra runs.

A file of another length is given the cure of declaring it. One of the same length is still told to add what it is computed from. The last lines name the files that were not compared.

A loop by hand with one or two calls had no middle step, and so was not restarted, and one with three was restarted at one parity only. Such a loop is now also restarted after its first call, unless that is at step 0, and after its last.

**Test.** `rehearsal.RepeatedSteps`.

**What stays.** A line that is written more seldom than the program saves is found only if it falls between the forced save and the next.
