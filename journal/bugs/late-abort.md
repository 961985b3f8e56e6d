# A replacement can start after an abort

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open until `d20d084`.** In part. This is what is left of K41.

**How it showed.** The launcher of the rank that called `halyard_abort` was stopped or starved. The other hosts took that rank's exit for a failure, and replaced the ranks that failed because of it.

**Cause.** The news had one way out of the host: through that launcher.

**Fix.** A caller that has had no answer for 0.1 s also tells the launchers of the next three hosts itself, at the port on which they answer `halyard top`, and they tell the rest. It sends only the opening of a handshake,
so it need not wait for them to run. They ignore a process that the job has given up. An abort with status 0 is not sent this way, since the caller's output may not have been written.

**What is left, and why.** A caller that reaches no running launcher in 0.5 s. To the others that looks like a crash or a lost host, after which they must start a replacement. Holding the caller until every launcher has heard would
make the call hang behind a cut. The replacement is ended when the news comes, unless the caller's host has been replaced by then. [The options that were tried](../abort.md).

**Test.** `launch.Abort` and `AbortNotice.CountsOnlyWithTheSecret`. What is left: `known_bug.spares.LateAbort`.

**Cost.** One more kind of hello, and a pipe in each launcher.

**Closed** as a [limit](../../docs/semantics.md#conditions). [An abort that nobody hears looks like a crash](endings-behind-a-cut.md).
