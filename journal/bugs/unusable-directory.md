# A spare's bad disk ended a job whose checkpoint was whole in memory

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `unusable-directory-stops-recovery`: the loop ended with `HALYARD_NO_RESOURCES`.

**Cause.** Every restore listed the directory first, to learn its serial numbers.

**Fix.** It is listed only when memory does not serve. The bad disk shows as a failed write, which the program may ignore.

**Test.** `checkpoint.OtherMachines`.
Its case there fails against the library and launcher of `1ca4a8b`.
