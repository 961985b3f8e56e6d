# Healthy ranks in namespaces of their own were declared failed

**Found by** the review of `1ca4a8b`, which wrote the script.

A rank looked up another's pid in its own PID namespace, and found it to have exited (`pid-namespaces-false-exit`). Another compared a status page's time with its own clock (`time-namespace-false-verdicts`).

**Fix.** An exit is believed only if the process's Unix socket does not show it alive under another pid. A time stamp is read only from a process in the same time namespace. Otherwise the launcher's notice
and the heartbeats decide. `faults.own_namespaces` shows both.

**Cost.** One failed `connect` for each exit that is seen.
