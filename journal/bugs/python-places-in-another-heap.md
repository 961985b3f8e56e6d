# Python restored symmetric levels into other places when the heap had another size

**Found by** a tester of the clients.

**How it showed.** A ring swapped two symmetric levels, and a host was lost or drained to a spare with `ulimit -v`. The result was `[54 52 53]` for `[60 1060 2060]`, with status 0 (P82, P139).
Until [a recovery allowed for a smaller heap](smaller-heap-fails-recovery.md), that had been an error. A job that resumed with another heap size, or with one more array before the levels, was as wrong after one crash.

**Cause.** A place's number followed from the heap's size. A saved place that the process did not have was passed over, so each rank's levels stayed as it held them.

**Fix.** The heap has one number, whatever its size. Like levels whose saved places are not this process's go by the entries that they began in.

**Tests.** Two cases of `python.SymmetricLevelsInTheState`, which failed without the fix.

**Cost.** None. The number is that of the usual 8 GiB, so older files match.

**Since then,** [fixing each name to one array](../python.md#a-name-is-fixed-to-one-array) has removed the cause, and this fix with it: the library restores straight into the program's arrays.
