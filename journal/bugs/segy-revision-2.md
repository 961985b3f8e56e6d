# The seismic example called valid files of SEG-Y's revision 2 broken

**How it showed.** A little-endian file was said to have no headers. One with extended text of unstated length, or with trace header extensions, was said not to hold a whole number of traces.

**Cause.** segyio 1.8 finds the first trace and the length of each by revision 1, and must be told the byte order.

**Fix.** The example works those three out, and segyio reads the traces. What it still cannot read is refused by name. Headers are not left to segyio to swap, since it swaps the standard's fields, and `--inline-byte` may be anywhere.

**Tests.** The two on revision 2 in `seismic.Models`.
