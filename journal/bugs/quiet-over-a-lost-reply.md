# A quiet succeeded over a get that was never filled

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `quiet-forgets-lost-get` a rank died before it answered an `_nbi` get, another thread recovered, and the first thread's quiet
returned `HALYARD_OK`. In `quiet-vouches-for-lost-reply` (K6) one thread's failed quiet cancelled the reply to a second thread's get, and a third thread's
quiet returned `HALYARD_OK`.

**Cause.** A recovery wiped every context's record of the failure. And a cancelled reply was reported only to the thread that had asked for it, though
a quiet covers the whole context.

**Fix.** `LostReplies` records both kinds of loss. Each thread's next quiet of that context and rank fails once, unless the thread has been told already: by a
quiet that failed, or by making the recovery from that rank's failure. The record goes when the thread that asked has been told. If that thread
has ended, the first quiet that fails for this reason alone takes its place; otherwise a program with a thread for each task would fail for ever.

Lost puts need no record. Their target's memory has gone, so no read can tell a put that landed from one that did not.

**Tests.** `LostReply.*` in `tests/collective/fault`, and `SlowPeer.OwesAReply*`. `SlowPeer.OwesAReplyToAThreadThatHasEndedWhoseLossFailsNoLaterThread` demanded the wrong
answer. Its replacement demands the error once, and success from then on.

**Cost.** A threaded program can see one more `HALYARD_PEER_FAILED` for each thread, after a recovery.
