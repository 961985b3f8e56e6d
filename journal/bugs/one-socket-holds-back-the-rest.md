# One busy socket could hold back the rest

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** By reading (K38). While a thread is reporting a failure, a poll handles one event and lets go of the lock. epoll lists busy sockets in the same
order each time, so that was always the same one.

**Fix.** A poll that has stopped early makes the next begin further along the list. It costs nothing.

**Test.** `Poller.ComesToEachBusyDescriptorThoughEveryPollStopsAfterOne`.
