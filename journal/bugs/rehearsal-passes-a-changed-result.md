# A rehearsal passed though its own restart had printed a wrong result

**Found by** a model tester of 3db911ab, whose part was `tasks`, with `rehearsal-passes-though-its-own-restart-printed-a-wrong-result`.

**Cause.** It asked only whether each line was present. At the restart after a loop, the killed incarnation had printed them all.

**Fix.** In that run, a line fails if it comes again with other numbers. A form of line that also varies in the control, or at the restarts in the middle, is excused: it shows a time, or the restored step.

**Not covered.** With several loops in a row, the restarts in the middle of a later one repeat the earlier one's end, and so excuse its lines.

**Test.** `rehearsal.InPython`, with `late_sum.py`. **Cost.** None.
