# A launcher at its limit of addresses did not say so

**Found by** a model that worked on the fixes to 3db911ab. There is no script.

**How it showed.** Under `ulimit -v`, it exited with "Resource temporarily unavailable" or "std::bad_alloc".

**Cause.** The command printed the C++ library's own words for a thread or an allocation that had failed.

**Fix.** It says that it is out of memory, and gives the limit and the cure.

**Test.** `launch.OwnAddressLimit`.

**Cost.** None.

## With no memory at all, it aborted

**Found by** [the last check](../last-check.md) at fe6d1ab5. A running launcher's limit was lowered to what it already used, or less, and it died of an uncaught `bad_alloc`. A spare took its ranks, and the result was right.

**Cause.** Only `main` caught the exception, so one in another thread, such as the output's, or in a destructor went past it. And the message itself needed memory. The check's record does not say which of these it met.

**Fix.** The message is made on the stack, and a terminate handler gives it for any uncaught `bad_alloc`, with status 1. The launcher still ends, so its host is still lost: to go on, every allocation would need a way back.

**Test.** `launch.NoMemoryLeft` makes `malloc` fail, in every thread or only in the output's. Both cases aborted without the fix.
