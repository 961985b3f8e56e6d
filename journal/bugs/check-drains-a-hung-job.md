# `halyard check` drained a job that hung, and did not end it

**Found by** the outside check of the promises.

**How it showed.** `tests/audit/run_scripted.py FOLDER --cases 'self*check'` damages packets, so that the job hangs. The command said so after 95 s, but had not exited after 120 s.

**Cause.** It ended a hung job by sending its own launcher `SIGTERM`. On several hosts that is a notice. Each launcher offered its ranks to the others, and stayed for 25 s in case their replacements needed it.
With a spare, the ranks would have been moved.

**Fix.** It sends `SIGINT`, which ends the whole job.

**Test.** `check.Hang`.

**Cost.** None. The job's status in that case is 130 and not 143; the command's own is 1, as before.
