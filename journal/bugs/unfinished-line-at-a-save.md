# A saved step's unfinished line is lost with its host

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The script is `saved-steps-unfinished-line-is-lost`.

**How it showed.** Rank 0 printed a value and a comma at each step. Its host was lost, and with it the values of 1,000 saved steps, with status 0.

**Cause.** The launcher holds a line until its end, and [a save's wait](saved-before-its-output-arrived.md) counted that as written.

**First fix.** A save had the line written only if one rank of the host printed, and never for a task. One stream cannot take two begun lines and keep both whole, and we chose whole lines.
That lost output with status 0, so the order was wrong: a split line is better than a lost one.

**Fix.** A save waits for 0.1 s for each line to end, and then has it written as far as it goes. The wait is for a line that its rank was writing just then, since ranks go on during a save. A line that has been begun already gets none.
Other ranks' lines then wait for its end, for up to 1 s. Those of tasks do not, since a task would count as done while its lines were held.

Under `--hostfile` the command used to acknowledge an unfinished line that it held only in memory. Now a launcher asks it to *secure* its output, and it writes and syncs that first.
We did not let the command write any line that had paused, since a lost packet of ssh's would then have split lines in calm runs.

**Test.** `checkpoint.UnfinishedLines`, and a case of `hostfile.Delivery`. The case that two ranks' lines stay whole across saves contradicts the new rule. Its successor demands every byte, in order, with splits only at saves.

**Cost.** Up to 0.1 s of a save's background time for each such line. Two ranks that each print one long row have it split at every save; `--tag-output` says whose each piece is.
A single line is split if another rank's must be written for the next save, as a model tester showed in `next-save-splits-a-short-begun-line`. `known_bug.checkpoint.LineThatSpansASave` shows that.
