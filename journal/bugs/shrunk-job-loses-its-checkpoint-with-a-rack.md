# A job that has shrunk loses its checkpoint with under a third of its machines

**Open.** A model found it, testing 670f650a. No fix has been tried.

**How it shows.** 14 hosts, `--restarts 3 --min-hosts 6`. Host 6 is killed, and the job shrinks to 13. Five saves later the machines started as hosts 10 to 13 are killed: 4 adjacent of 13. "the checkpoint of step 35 has been lost: too little of rank 6's part is left without hosts 6, 10 and 12".

**How often.** 2 of 2 (and 3 of 3 for 13 hosts with --checkpoint-dir, losing 0 and 4, and then 3, 5 and 6). CONTROL=1 (no --min-hosts, same losses) goes on. 0.3.0 has it too.

**Cause.** A shrink fills the hole with the last host ("joining the running job as host 6" is machine 13). The ring follows the new indices, so it no longer follows the machines' order, and has no vacancy for the new code in layout.cc to look at. By the NEW indices the lost hosts (6, 10, 11, 12) are not a run, so one can read the promise as kept; but the operator's --host-index is the only way to say what is adjacent, and the documents do not say that adjacency changes. Keepers use the same order (member_plan.cc), which was not tested. Closing the hole by shifting, or keeping the ring in the first order, would mend it.

**Test.** [`shrunk-job-loses-its-checkpoint-with-a-rack`](../../tests/open/limits/shrunk-job-loses-its-checkpoint-with-a-rack.py), which is expected to fail.
