# A write to a tracked array that was not named was missing from a save

**Found by** reading the manual, which admitted it, and by a model tester of 3db911ab, whose script is `rehearsal-passes-an-unnamed-write-to-a-tracked-array`.

**How it showed.** A restart gave a wrong result, with no error.

**Cause.** A save compared only 64 bytes of each 64 KiB that was said to be unchanged.

**Fix.** It compares them all, and fails if any differs.

**Rejected.** Comparing at every few saves leaves the others wrong. Comparing in the background races with the program's next writes. The kernel's soft-dirty bits are cleared for the whole process at once.

**Test.** A case of `checkpoint.OwnRestarts`.

**Cost.** The pause of a save grows with the tracked array again, so tracking now spares only the writes. It has not been timed.
