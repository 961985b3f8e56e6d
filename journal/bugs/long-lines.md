# A line of over 4 MiB can be split

**Found by** a model that read the code of 3db911ab. There is no script.

**How it shows.** If another rank prints while such a line is unfinished, a newline and that rank's line are put into it. No byte is lost, and with one writer nothing is added.

**Why there is no fix.** Let rank 0 print without a newline, and end its line only once rank 1 has printed as much. To keep both lines whole the launcher must hold all of one, or stop reading it, which hangs the job.
So any bound on its memory is a bound on the line. A spool on disk would only move the bound, and would hold back a binary stream, which has no last newline, from a reader that is waiting for it. The manual now gives the bound.

**Test.** `known_bug.long_line`, with `launch.Controls`.
