# A job that had finished failed, after a cut that had long healed

**Found by** the outside check of the promises.

**How it showed.** In the campaign of cuts, once in 62 trials: every rank had finalized, and the launchers exited with 1, saying that a host was lost. That host said the same of the hubs.

**Cause.** By reading, and it fits the times: during the cut the launcher sent a `Join` on each connection, and then gave them up. The kernel went on retransmitting, and delivered that `Join` seconds after the
launcher had called again. A hub took the latest `Join` for the latest connection, and forgot the live one. While a lost host counted as done, this could pass unseen.

**Fix.** A hub ignores a `Join` on a connection that is older than the one it has for that launcher.

**Test.** `HubTest.ALateJoinOnAConnectionThatWasGivenUpDoesNotDisplaceTheNewOne`.
