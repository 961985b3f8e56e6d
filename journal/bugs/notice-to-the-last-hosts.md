# A notice to the last hosts with ranks ended the job, though spares were free

**Found by** a tester of the operator's tools.

**How it showed.** With a shared directory and a spare for each host, every host got SIGTERM at once. In 8 of 20 runs the spares took the indices, started nothing, and gave up. And a host that ran every rank, with guests,
got SIGTERM just after two spares had come. It waited for 25 s, and left with the only checkpoint.

**Cause.** Only a rank that is in the job lets a replacement in, and a notice went ahead as soon as the checkpoint was safe. A notice also called off the move of guests that would have made it safe.

**Fix.** If every rank of the job would be gone, the last host waits for the replacements of those ahead of it, unless they have left ranks with nowhere to go. A host with every rank first sends its guests home, for up to half of its notice.

A tester of this fix found that a job which finalized during that wait was ended at once. It has the rest of the notice again. And with replacements that took 14 s to start, the wait used up a notice that the last host needed to hand its own checkpoint over. Such a host now waits 2 s at most.

**Test.** `moves.NoticesOfTheLastHosts`. The tester's first case then finished in 16 of 16 runs.

**Cost.** When every launcher is signalled, the last one leaves after the others. A host with every rank acts on a notice up to 1 s later.
