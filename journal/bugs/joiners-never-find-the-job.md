# Replacements never found the last members of a large job

**Found by** the review of `1ca4a8b`, which wrote the script.

On 64 hosts all ranks but two crashed, and some replacements were never let in (`replacements-never-find-the-job`).

**Cause.** A joiner asked its dead observers, and one random host a second.

**Fix.** It tries every host in turn, and after 6 s doubles its pace each second, up to 32 hosts a second. `Joiners.FindTheLastTwoMembersOfALargeJob` shows it.

**Cost.** A joiner that is cut off for over 6 s opens more routes when the cut heals.
