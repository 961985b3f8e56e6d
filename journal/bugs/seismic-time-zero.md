# The seismic example shifted its traces

**Found by** the review of `1ca4a8b`, which wrote the script.

The header's delay was rounded to whole milliseconds, and the wavelet's was not. At 800 Hz an arrival came 20 samples early (`seismic-time-zero`).

**Fix.** The wavelet's own delay is rounded up to whole milliseconds, so the header is exact. Above 1,200 Hz it is rounded to tenths or less, which the header states with its scalar for times.

**Rejected.** Using that scalar at every frequency would have kept the checksums. But many readers ignore it, and would then be wrong a hundredfold on ordinary files.

**Cost.** Checksums change, unless the delay was whole already. The peak comes up to a millisecond later.

**Test.** `test_time_zero_is_the_wavelets_peak_at_any_frequency`, in `seismic.Positions`.
