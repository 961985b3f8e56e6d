# `Unreplaced.NoReplacementComes` failed now and then

**Found by** the project's own tests.

**How it showed.** 49 of 134 runs on two overloaded cores.

**Cause.** Two deadlines of 5 s end the recovery: the call's own, and the launcher's, which counts from the crash. The test counted both from the call.

**Fix.** The message says which one it was, and the test counts each from its own start.

**Test.** The same test.

**Cost.** None.
