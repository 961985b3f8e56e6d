# A first put waited for 60 s if the reply to its call was cut

**Found by** a model tester of the fixes to 3db911ab (the core), with `first-put-hangs-when-acknowledgements-are-cut`. **Open** in part, where no relay reaches both hosts.

**Cause.** The peer's kernel acknowledged the hello, and only the longer reply was dropped. So to the caller the peer looked busy, and [the rule for lost answers](cuts-of-long-packets.md) covered only paths that were open.

**Fix.** A process whose reply to a proven hello has been undelivered for 0.4 s calls back, and so finds the relay. The put then takes 1.1 s.

The one that calls back cannot know how patient the caller is, and at first allowed it the whole start-up timeout. So with no relay the put still waited for 60 s.
Now it allows that only until [the route is seen to be open](recovery-across-a-cut.md), or while it is itself starting. The answer then took 2.5 to 2.8 s in 149 runs of 155, and 9 to 16 s in the other six, most of them on crowded cores.
Those were not traced. Their times fit a route that is taken to have been silent, and must then settle for 5 s.
Counting from the call back gave 2.98 s, so the wait counts from the caller's hello, and the undelivered reply starts the large pings.

**Test.** `faults.first_reply_is_cut`. `faults.first_reply_is_cut_with_no_relay` demands an answer long before the start-up timeout, and `known_bug.first_contact_across_a_cut_of_replies` the 3 s.

**Cost.** One more call and an empty write, for each handshake that is held up so long.
