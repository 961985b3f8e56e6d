# Repeated questions for rank 0's input overwhelmed its launcher, or a slow link

**Found by** the project's own tests.

**How it showed.** `launch.Input` failed under the thread sanitizer on busy cores: with an input of 30 MiB, host 0 was declared lost twice before the first step, and the job ended.
Behind a slow link, a spare gave up on an input that was still arriving, and failed the job.

**Cause,** read from the code, since no profile caught the failure. Each keeper repeated its question every second, and every question was answered with 4 MiB, copied and proved inside the launcher's loop.
Once a round of answers took over a second, questions came faster than they were answered. A spare asked every keeper at once, and gave up unless one of all those pieces was whole within 5 s.

**Fix.** A question that a timer sends asks for no bytes. Only the first launcher to answer it is asked for a piece, of 256 KiB.
Pieces double up to 4 MiB while each comes within 0.1 s, and halve if not. A fixed 256 KiB was tried first, but takes sixteen times the round trips.

**Test.** `spares.Draining` moves rank 0 to a spare behind a slow link. It failed one run of three before.

**Cost.** Four or five more round trips at the start.
