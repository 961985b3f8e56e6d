# A briefly stopped rank was killed with no error

**Found by** the audit. It was a known defect, and [had been fixed](healthy-process-cannot-rejoin.md) only for ranks with `will_rejoin`.

**How it showed.** `audit.Trials` failed in 1 of 4 runs on starved cores, with "No crash: rank 3 ended with ...". The audit had stopped that rank for 0.25 s, just as another gave up for lack of memory. The test was right.

**Cause.** When an incarnation closed, the launcher took every stopped rank for a possible cause, and killed it.

**Fix.** If the closing already blames another rank, a host or a cut, a stopped rank has as long to exit as any other.

**Test.** `launch.BrieflyStopped`, which failed 3 of 3 runs before.

**Cost.** A restart waits up to 1.5 s for a second rank that stays stopped.
