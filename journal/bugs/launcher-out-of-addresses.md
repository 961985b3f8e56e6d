# A launcher at its limit of addresses did not say so

**Found by** a model that worked on the fixes to 3db911ab. There is no script.

**How it showed.** Under `ulimit -v`, it exited with "Resource temporarily unavailable" or "std::bad_alloc".

**Cause.** The command printed the C++ library's own words for a thread or an allocation that had failed.

**Fix.** It says that it is out of memory, and gives the limit and the cure.

**Test.** `launch.OwnAddressLimit`.

**Cost.** None.

**Still open,** by [the last check](../last-check.md) at fe6d1ab5. A running launcher's limit was lowered to what it already used, or less, and it died of an uncaught `bad_alloc`. A spare took its ranks, and the result was right. It has no test.
