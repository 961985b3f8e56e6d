# Long shots that took turns with short ones were never saved

**How it showed.** With as many groups as shots, a cheap sum and a dear one took turns, as a misfit and a gradient may. None of the dear shots had a checkpoint object, so a failure lost the whole shot.

**Cause.** `Shots.steps` made no object if the latest sum's worth of rounds had been short.

**Fix.** A loop with more steps than have proved short gets an object. And from the second wrong guess on, each doubles the short rounds that must pass. A key made of the shot's function was rejected:
a group's members may pass different functions, and would then disagree on a collective call.

**And their sums were saved late.** After 300 quick sums came rounds of a second. A kill in the 19th repeated them all. The pacer orders a save up to 16 calls ahead, and then at a multiple of twelve, by the pace so far.
A round that alone outlasts the chosen interval is now saved at the next. Any other loop whose steps suddenly slow down can still have one save late by that many steps.

**Also.** A program that caught an exception around `sum` was told that it had called `sum` inside a shot, or that its ranks had made different calls. It is now told to catch it inside the shot.

**Tests.** Three cases of `python.ShortShots` and one of `python.RefusedSums`, which failed before the fix.
