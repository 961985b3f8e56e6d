# `halyard check` exited with 0 though its report could not be written

**Found by** a tester.

**How it showed.** With its output on a full disk, the command left an empty report and succeeded.

**Cause.** The report stayed in the stream's buffer until the process exited, where an error changes nothing.

**Fix.** It is flushed at once. A failure is a message, and status 1.

**Test.** `check.Command`: `test_a_report_that_cannot_be_written_is_a_failure`.

**Cost.** None.
