# The audit failed a rank that was making no call when its host was cut off

**Found by** the project's own tests.

**How it showed.** `audit.ShortRun` failed once: a passive rank was never told, and its successor started after the cut had healed.

**Cause.** The judge excused such a rank only if it was replaced within 3 s of the cut's start. Since [one side](one-side.md), nobody may replace a rank so soon, or from the small side.

**Fix.** The successor's 3 s count from the cut's end. A late answer still cannot pass: a rank is passive for at most 3 s, records the end of that before its next call, and is then timed.

**Cost.** That the rank was gone within 3 s now follows from the missing record, and not from its successor.
