# A SEG-Y model was taken for a regular grid though its headers said otherwise

**Found by** a tester of the clients.

**How it showed.** Three sections gave the checksum of a regular one, with no warning (P146). In one the columns were 12.5 m apart and then 25 m, which misplaced some by 7 cells. In one the sample interval changed
from trace to trace, and in one the depth of the first sample did.

**Cause.** Each step along a line was bounded, but not their sum. Only the first trace's interval was read, and no trace's delay.

**Fix.** All three are refused, with the option that overrides the headers. A trace may be up to one cell from its place, measured along the line, which rounded coordinates and a slight bend stay within.
A blank interval agrees with any. `--depth-spacing` may have been given for another reason, so with it a top that is not level still draws a warning.

**Tests.** Three in `seismic.Models`, which failed without the fix: `test_columns_that_drift_…`, `test_traces_with_different_sample_intervals_…` and `test_traces_that_begin_at_different_depths_…`.

**Cost.** Each trace's header is read twice more. A long line whose spacing varies slightly now needs `--spacing`, if that adds up to over a cell. Of a volume, only the first line along each axis has its coordinates checked, as before.
