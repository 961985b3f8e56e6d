# The seismic example ignored CDP numbers

**Found by** the review of `1ca4a8b`, which wrote the script.

A 2-D line that was reversed, shuffled or had a gap ran as another model, with status 0 (`seismic-cdp-order`).

**Cause.** Where a kind of line number was blank, the traces were numbered in the file's order. CDP numbers only had to exist.

**Fix.** They now place the traces within each line, of a section or a volume, and must be distinct and evenly spaced. A volume with no numbers along its lines is still
read in the file's order, but is refused unless it is sorted.

**Cost.** A line whose CDP numbers fall is now read from its lowest number, as one with crossline numbers is. `--section` keeps the file's order.

**Tests.** `test_cdp_numbers_place_the_traces_of_a_line` and `test_traces_that_cannot_be_placed_are_refused`, in `seismic.Models`.
