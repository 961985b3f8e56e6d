# A rank that has no descriptor for a second leaves the job

**Found by:** not recorded.

**Open.** In part: if the program has used up `ulimit -n`, and the library has no path to close in exchange, it cannot reach a new peer. After a second the rank leaves the job, and its calls return
`HALYARD_NO_RESOURCES` with the cure in the message.

**Fix.** The usual soft limit of 1,024 is far below the hard one. So to call or accept a peer over TCP, or to ping one, the library raises the soft limit for those system calls, and puts it back. The socket stays valid.
`Descriptors.ASoftLimitThatIsUsedUpCostsNoRankAndIsLeftAsItWas` fails without that. `Descriptors.ACallThatRanOutDoesNotWriteItsResultLater` now lowers the hard limit too, so that it still runs out.

**Cost.** In those microseconds another thread's `open` can succeed where it would have failed, with a number above the soft limit, and a child that is forked just then keeps the raised limit. Pings do it up to 400 times a second
while the shortage lasts. The limit is not left raised, since `select` breaks on such numbers.

**What is left:** the hard limit, and a new peer on the same host, whose handshake passes more descriptors. A put that has returned must land, and one from a peer must be taken. Neither can without a socket, and nothing tells the library whether the program will ever free one. Waiting
longer turns the peers' answers into a hang. A descriptor held in reserve does not help: the program's next `open` takes it between the library's `close` and its `socket`, and a limit that is lowered takes it too.

**Test.** `known_bug.no_descriptor_for_a_path`.
