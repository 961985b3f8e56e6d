# A drain succeeded though nobody had seen the disk

**Found by** a model that read the known limits (K28).

**How it showed.** A spare joined with a used disk whose reads hung. `halyard drain` ended with 0, which says that the machine may be switched off. Its checkpoints were nowhere else.

**Cause.** A stalled disk held its host only if it was known to have files. One whose search had never ended was known to have nothing.

**Fix.** Such a host is held, and after `HALYARD_STARTUP_TIMEOUT` the drain fails and says why. A machine with notice goes as before.

**Test.** `sick.UnsearchedDisk`.

**Cost.** To be rid of such a host, stop its launcher.

**What needs no fix.** A file whose trailer is damaged is not handed on. No job and no tool can read it where it is, either.
