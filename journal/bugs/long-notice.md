# A long notice was cut short

**Found by** a model that read the code.

**How it showed.** With `--notice 10min`, ranks whose step outlasted `HALYARD_STARTUP_TIMEOUT` were ended before they had saved.

**Cause.** That timeout limited every move, and every wait for the last writes.

**Fix.** A host with notice keeps to its own deadline in both.

**Test.** `launch.LongNotice`.

**Cost.** A job that never reaches a step waits for two thirds of the notice.
