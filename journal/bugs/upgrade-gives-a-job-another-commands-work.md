# `upgrade` of format 2 drops the command, so a job resumes another command's work

**Found by** a model, testing 37323776.

**How it showed.** D20d084 ran `./o survey-A` on three hosts and a spare with local directories (step 50), and later `./o trial-B` alone on the spare's machine (step 20). From these disks d20d084 resumes A at 50. After `upgrade` of all four, "the spares' included", `./o survey-A` takes up B's step 20, and ends with 0 and a wrong result. The only hint is the upgrade's "was begun afresh 2 times; only the work that ran last is upgraded", with status 0; it names no command, and the job says nothing. The script holds the files that d20d084 wrote.

**Cause.** tools/files/upgrade.cc `Candidate` never reads the COMMAND word of the name. `candidates_among` takes the lineage that ran last, where 0.1 preferred that of the same arguments, and `convert` writes a manifest with no command, which any job accepts. Lineages of different commands could be refused, as mixed formats are.

**Fix.** `upgrade` refuses an object whose lineages are of different commands, and says which files are whose. The user must move one set away, which the old version did not ask for.

**Test.** [`upgrade-gives-a-job-another-commands-work`](../../tests/open/disks/upgrade-gives-a-job-another-commands-work.py), which showed it in 3 of 3 runs.
