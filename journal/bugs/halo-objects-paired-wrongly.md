# A recovery paired halo objects that did not belong together

**Found by:** not recorded.

**How it showed.** Members had two like halo objects, and destroyed different ones. After that `HALYARD_MISMATCH`, `halyard_recover` succeeded and joined one member's first object to another's second. Each then
received the other object's strips with `HALYARD_OK`.

**Cause.** A recovery paired objects by their position, and compared only their number and their edges.

**Fix.** An object keeps the nonce of its first opening, which a replacement learns from the others. If two members have different ones after such a mismatch, the recovery returns `HALYARD_MISMATCH`. It succeeds once they have destroyed those too.

Comparing them at every recovery failed a correct program, which replaces an object by a like one, and which a failure leaves with the old at some members and the new at others. So members that destroy different objects of a
group that is broken already are not told: they make that program's calls.

**Tests.** `collective.Destroyed.HaloObjects*`.

**Cost.** 24 more bytes in one round of each opening.
