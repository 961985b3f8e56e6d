# `seismic.KillsDuringCheckpoints` came near its time limit

**Found by:** not recorded.

**Cause.** Its steps were counted for one rank that never saves, and it runs four that save at every step.

**Fix.** It has the same kills, seed and checks. Its steps are as before, unless a short run of those four ranks shows that they would take over 40 s. The limit is 240 s.
