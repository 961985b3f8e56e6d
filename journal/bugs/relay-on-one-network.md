# No relay worked once the first of two networks had died

**Found by** a model tester of the fixes to 3db911ab, with `relay-is-called-only-at-its-first-address`. That script was not kept, so the test was written from its description.

**Cause.** A launcher relayed only at the ranks' first address, and was called only there. It passed a call on by a network chosen at random.

**Fix.** It listens wherever the ranks do. Calls try its addresses in turn, and heartbeats go to all of them. It passes a pair's first call on by the network that brought it.

**Test.** `faults.relay_on_a_second_network`.

**Cost.** With several addresses in `HALYARD_INTERFACES`, the launcher's status port is open on every interface, as the ranks' ports are. A caller must still prove the secret.
