# A first put waited for 60 s if the reply to its call was cut

**Found by** a model tester of the fixes to 3db911ab (the core), with `first-put-hangs-when-acknowledgements-are-cut`. **Open** where no relay reaches both hosts.

**Cause.** The peer's kernel acknowledged the hello, and only the longer reply was dropped. So to the caller the peer looked busy, and [the rule for lost answers](cuts-of-long-packets.md) covered only paths that were open.

**Fix.** A process whose reply to a proven hello has been undelivered for 0.4 s calls back, and so finds the relay. The put then takes 1.1 s. With no relay it [still waits](recovery-across-a-cut.md),
since the one that calls back cannot know how patient the caller is, and must not evict it on a slow route.

**Test.** `faults.first_reply_is_cut`. `known_bug.first_contact_across_a_cut_of_replies` is the same with no relay.

**Cost.** One more call and an empty write, for each handshake that is held up so long.
