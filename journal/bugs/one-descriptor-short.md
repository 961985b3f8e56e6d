# A rank that was one descriptor short blamed a neighbour

**Found by** the outside check of the promises.

**How it showed.** One of six ranks had `ulimit -n 19`. Its set-up waited for 60 s, and said that a healthy rank of its host had not answered. With 18 it got `HALYARD_NO_RESOURCES` (P34), and with 21 the job ran.

**Cause.** There was a descriptor for the socket to that rank, and none for the heap that comes over it. A shortage is an error once it has lasted for a second, but each new socket ended it.

**Fix.** Such a socket ends a shortage only when its heap has come. And a shortage that has not been met for a second is over, so that an old one does not cut the next one's second short. That part has no test.

**Test.** `Descriptors.BeingOneShortIsAnErrorThatSaysSoAndBlamesNoPeer` fails without the fix. The check's own script was run again at limits of 18 to 22.

**The first fix lost a rank** whose missing descriptor was held by its own handshake with a peer that had paused for 1.4 s, as a tester of the fix found. A new socket now also ends a shortage while another handshake is under way.
`Descriptors.OneThatAPausedPeersHandshakeHoldsIsWaitedFor` fails without that.

**Cost.** A rank that is one short for over a second now [leaves the job](no-descriptor-for-a-path.md), as one that has none does. It used to go on if the program closed a file within the 60 s.
