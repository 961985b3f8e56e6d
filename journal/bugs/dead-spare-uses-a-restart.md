# A spare that died as it was chosen used a second restart

**Found by** a model that read the journal of 3db911ab. There was no script.

**How it showed.** A job with `--restarts 1` that had not saved yet lost a host, and then the spare on which its ranks were starting. It ended, though there was room for guests.

**Cause.** A spare counted as alive for 2 s after its last call. And a start that no rank had got through counted like any other.

**Fix.** The roll call after a closing now includes the spares that are to get ranks, which answer it at once. One that dies later still needs another start, since every rank restarts. But that comes [on top of the limit](lost-hosts-use-up-restarts.md)
if the others were waiting for it in `halyard_init`, or it had never reported.

**Test.** `sick.LostSpare`, and `LostSpares.*` in `record_rules`.

**Cost.** A restart waits for one message of each chosen spare, or up to 2 s if it is dead or paused. A task whose only host dies as it is placed still uses a restart, since nobody knows that it had not begun.
