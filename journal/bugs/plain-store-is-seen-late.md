# A wait saw another thread's plain store only after a second

**Found by** a model, testing 37323776: `wait-sees-a-plain-store-after-a-second`.

**How it showed.** One thread slept in `halyard_wait`, and another set the word with an atomic store. The wait ended 970 ms later, where the manual says 50 ms.

**Cause.** A sleep was limited only once somebody had called `halyard_pointer_to`. But a rank's own threads need no such pointer.

**Fix.** No sleep on a word of the program's lasts over 50 ms. The library's own words, which no program can name, are as before.

**Test.** `SharedSegment.OnceExposedMakesTimedSleepsThatGrowWithTheWait`. The script's waits now end 16 to 22 ms after their stores.

**Cost.** A long wait wakes 20 times a second. One that ends within 50 ms does nothing more than it did.
