# On crowded cores, the answer takes over 3 s

**Found by** the developers, [behind a full link](../late-answers.md#tracing-the-last-half-second) with 16 busy ranks on each core, and [when fifty hosts were lost](../full-size.md). **Open.**

**Cause.** The verdict comes 2.3 s into a silence. It must then pass through several processes, and each waits for a core, as does the caller.

**An attempt.** The verdict was given sooner. Ten of 100 simulated hosts were lost, and every process waited for a random time whenever it wanted a core. The table has the slowest answer, of one run each.

| The verdict comes at | Waits of up to 0.2 s | 0.3 s | 0.4 s | Tests of `membership` that fail |
|---|---|---|---|---|
| 2.3 s, as it is | in time | 3.13 s | 3.42 s | none |
| 2 s | in time | in time | 3.50 s | one, of a spreading cut |
| 1.7 s | in time | in time | 3.09 s | six, of which three have a full link and a short pause |

It only moves the load at which the answer is late, and it costs healthy ranks, so it was not kept. No limit can cure it: none may be under the 1.5 s of a short pause, and the scheduler's delay has no bound.
[Five earlier changes](../late-answers.md#the-time-between-a-verdict-and-its-answer) shortened the work between a verdict and its answer.

**Test.** `known_bug.crowded_cores`.
