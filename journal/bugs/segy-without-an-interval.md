# A SEG-Y model with no sample interval took the spacing along x in silence

**Found by** a tester, by reading.

**How it showed.** A model with coordinates and a sample interval of 0 ran with cells as deep as they are long. Nothing said that this was a guess.

**Cause.** The documented default of raw files applied to SEG-Y too. Only a missing horizontal spacing was warned of.

**Fix.** The run warns, and names `--depth-spacing`. The file does not hold the answer, and a refusal would stop the models with cubic cells that run correctly today.

**Test.** `seismic.Models`: `test_a_depth_spacing_that_is_only_assumed_is_warned_of`.

**Cost.** None.
