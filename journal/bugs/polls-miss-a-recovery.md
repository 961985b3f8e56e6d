# A rank that polled many words never learnt that their writer was recovering

**Found by** a tester of the core.

**How it showed.** A rank tested 65 words in turn, each with its writer listed. One writer entered `halyard_recover`, no test ever failed, and the job hung.

**Cause.** A thread timed its polls in a table of 16 slots. A condition whose slot was held by another was never checked. One word that was tested with two lists also had one entry, so one list's check put off the other's.

**Fix.** The table grows, and its key includes the list. It stops at 65,536 conditions, and any beyond those is checked without the second's grace: with no limit, a tester's ever-new conditions took 162 MiB in 5 s.
A full table forgets what has not been tried for a minute. A second was too short for a tester's slow pass over 70,000 words.

**Tests.** `collective.Listed.PollsOfManyWordsLearnOfARecovery` and `collective.Listed.ASlowPass*`.

**Cost.** After the job's first failure or recovery, a listed test that is not satisfied may allocate an entry. So it can return `HALYARD_NO_RESOURCES`.
