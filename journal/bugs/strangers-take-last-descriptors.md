# A few connections ended a job that was short of descriptors

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `strangers-take-last-descriptors`: with 900 of 1,024 descriptors in use, 200 connections of one byte each made a rank close its real paths.

**Cause.** Unproven calls could hold an eighth of the limit, however little was left, and a shortage was always met by closing a path.

**Fix.** A shortage first drops a caller that has sent no hello. When descriptors are few, only 16 calls are unproven at once, which leaves the rest to the paths and the program.

**Test.** `ConnectionManagers.DropStrangersAndNotPathsWhenDescriptorsRunOut`, in `path`.

**Cost.** A rank that is within an eighth of its limit accepts at most 16 connections in a round trip.
