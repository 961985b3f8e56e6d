# A job that has shrunk loses its checkpoint with under a third of its machines

**Fixed.** A model found it, testing 670f650a.

**How it shows.** 14 hosts, `--restarts 3 --min-hosts 6`. Host 6 is killed, and the job shrinks to 13. Five saves later the machines started as hosts 10 to 13 are killed: 4 adjacent of 13. "the checkpoint of step 35 has been lost: too little of rank 6's part is left without hosts 6, 10 and 12".

**How often.** 2 of 2 (and 3 of 3 for 13 hosts with --checkpoint-dir, losing 0 and 4, and then 3, 5 and 6). CONTROL=1 (no --min-hosts, same losses) goes on. 0.3.0 has it too.

**Cause.** A shrink fills the hole with the last host ("joining the running job as host 6" is machine 13). The ring follows the new indices, so it no longer follows the machines' order, and has no vacancy for the new code in layout.cc to look at. By the NEW indices the lost hosts (6, 10, 11, 12) are not a run, so one can read the promise as kept; but the operator's --host-index is the only way to say what is adjacent, and the documents do not say that adjacency changes. Keepers use the same order (member_plan.cc), which was not tested.

**Fix.** When the number of hosts changes, they are numbered anew in the order that they had. Those that were given a `--host-index` get the order of that, round the ring from the host of rank 0, so a machine that comes back stands between its neighbours again.
Shards and keepers then lie as in a new job. Keeping the numbers and giving the ring an order of its own was the other way, but the store, the keepers and the choice of spares all take an index for a place.

**Cost.** The hosts after a hole get lower numbers, which `halyard top` shows, and other ranks than they had, so they read their parts over the network.

**Test.** [`shrunk-job-loses-its-checkpoint-with-a-rack`](../../tests/open/limits/shrunk-job-loses-its-checkpoint-with-a-rack.py).
