# A saved step's unfinished line is lost with its host

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The script is `saved-steps-unfinished-line-is-lost`.

**How it showed.** Rank 0 printed a value and a comma at each step. Its host was lost, and with it the values of 1,000 saved steps, with status 0.

**Cause.** The launcher holds a line until its end, and [a save's wait](saved-before-its-output-arrived.md) counted that as written.

**Fix.** If only one rank of the host has printed since it joined, a save has its line written as far as it goes. Other ranks' lines then wait for its end, for up to 1 s.

**Test.** `checkpoint.UnfinishedLines`.

**Cost.** The first such save waits for 0.1 s, to see that no other rank prints. If one does later, and the line goes on for over 1 s, it is split. So it is if its rank waits for the next save meanwhile, as a model tester showed in `next-save-splits-a-short-begun-line`: that save needs the other's line. `known_bug.checkpoint.LineThatSpansASave` shows it.

**What has no fix.** If two ranks have each begun a line, one stream cannot take both and keep them whole. To write them would break the lines of every such run, for the sake of the few that lose a host. So they are held, as are a task's, beside which
another task may begin at any time. `known_bug.checkpoint.TwoUnfinishedLines` and `UnfinishedLineOfATask` show it, and their controls end their lines.
