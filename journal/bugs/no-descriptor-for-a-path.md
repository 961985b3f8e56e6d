# A rank that has no descriptor for a second leaves the job

**Found by:** not recorded.

**Closed** as [a stated limit](../../docs/semantics.md#conditions), since the error is right. In part: if the program has used up `ulimit -n`, and the library has no path to close in exchange, it cannot reach a new peer. After a second the rank leaves the job, and its calls return
`HALYARD_NO_RESOURCES` with the cure in the message.

**Fix.** The usual soft limit of 1,024 is far below the hard one. So to call or accept a peer over TCP, or to ping one, the library raises the soft limit for those system calls, and puts it back. The socket stays valid.
`Descriptors.ASoftLimitThatIsUsedUpCostsNoRankAndIsLeftAsItWas` fails without that. `Descriptors.ACallThatRanOutDoesNotWriteItsResultLater` now lowers the hard limit too, so that it still runs out.

**Cost.** In those microseconds another thread's `open` can succeed where it would have failed, with a number above the soft limit, and a child that is forked just then keeps the raised limit. Pings do it up to 400 times a second
while the shortage lasts. The limit is not left raised, since `select` breaks on such numbers.

A peer on the same host was left out at first, since its handshake passes more descriptors. The limit is now raised for those too, which `Descriptors.ASoftLimitThatIsUsedUpCostsNoRankOnOneHostEither` shows.

**What is left** is the hard limit. A put that has returned must land, and one from a peer must be taken. Neither can without a socket, and nothing tells the library whether the program will ever free one.

**Attempts,** each with a rank whose hard limit is used up, and which calls a new peer or is called by one.

- Waiting for 10 s in place of 1. The test below passed, since its shortage lasts 2.5 s. But when the shortage did not end, the quiet of a healthy peer that had put to the rank was answered after 10.0 s, against 1.0 s. A wait that keeps the 3 s
  would only move the limit.
- Keeping four unconnected TCP sockets in reserve. The test passed, and the rank could call a peer. But one that was called still left after a second, since `accept` always makes a new descriptor. It also takes four descriptors
  from every process, and only puts the shortage off by four calls.

Neither was kept. Closing a reserve to make room for `accept` was not built: the program's next `open` can take that number first, and in the test it is above the lowered limit.

**Why some limit must stay.** For the first 3 s, a shortage that will end is the same to the library as one that will not. In the second case a peer's put can never land, so the peer is due an error by then, and the only error that ends a put
is that its target has failed.

**Test.** `Descriptors.RunningOutIsAnErrorThatSaysSoAndNeverAHang`.
