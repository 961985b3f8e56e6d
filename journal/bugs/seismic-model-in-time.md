# The seismic example took a model in time for one in depth

**Found by** the developers, who had listed it by `1ca4a8b`.

**Removed.** A file needs `--depth-spacing` unless it says that it is in depth, so the interval decides nothing (`seismic.Models`). The rest of this page tells how it stood before.

A model in two-way time with samples of 4 ms ran as one with cells of 4 m (K23).

**Cause.** SEG-Y's revision 1 has no field for the domain, and one field holds either microseconds or thousandths of a metre.

**Fix.** The file is refused if its text speaks of time. So it is if the interval could be 1, 2, 4 or 8 ms, if the text gives it in milliseconds, or if it names stacking velocities or a time migration, unless the text speaks of depth.
At first any "depth" answered those, though nearly every survey's text gives that of the water, the source or the cable. `--depth-spacing` overrides both. So does the file itself, if its
traces have a code for depth, or its text says that it was converted to depth.

**What remains.** A model with no such sign is the same file, byte for byte, in either domain. No reader can refuse one and accept the other, so the interval decides. With any but those four, a model in time is taken for one in depth.
Refusing both would stop every silent depth model, which the manual has always accepted, for the sake of a mistake that it warns of. The first line printed gives the spacing as it was understood.

**Cost.** With one of those four, a depth model that nowhere says so needs `--depth-spacing`. It used to run, and so did its twin in time, with a wrong result.

**Tests.** `test_a_model_that_may_be_in_time_is_refused` and the next two, in `seismic.Models`. `known_bug.seismic.SilentModelInTime` shows what is open.
