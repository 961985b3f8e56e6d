# Departures evicted each other, and cached files counted as used memory

**Found by** a model tester of 3db911ab, by reading.

**How it showed.** Of over 256 launchers that left together, the first were never told. In a control group, a file that was read twice would take the room for saves and guests.

**Cause.** The record kept 256 departures, however new. Only `inactive_file` counted as free.

**Fix.** A departure stays for at least 256 versions. `active_file` counts too.

**Test.** `record_rules`: `Leavers.HundredsThatGoTogetherAreAllTold`. The second was not reproduced, and has no test.
