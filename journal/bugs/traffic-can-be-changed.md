# A bit that was flipped on the way gave a wrong result, and anyone on the path could read and write a rank's memory

**Found by** the developers, who had listed the second by 3db911ab, and by a model tester at 48d5a931. **Fixed.**

One bit of a raw strip, flipped with TCP's checksum still right, gave another result with status 0. One bit of a signal's operand made 149 of 200 reads stale.

**Cause.** Between ranks [only the handshake proved the secret](../proving-the-secret.md). After it nothing was checked or encrypted, and a payload was read straight into the heap.

**Fix.** Everything between hosts is sent in [sealed records](../sealed-paths.md), which are checked before they are used. [The launchers' traffic](../sealed-launchers.md) is too.

**Tests.** `faults.flipped_bits`, `faults.damaged_*` and `faults.captured_traffic`; the suite `seal`; `SealedPaths`; `record_fuzz`.

The tester's script `flipped-bit-in-a-signal` finds its frame by searching the packets for the put's payload. Encrypted, that is not there, so the script can run only with `HALYARD_ENCRYPT=off`, where it passes.
`faults.flipped_bits` is as strict, with encryption too: it flips the same three bytes of a frame's header by their places, and `halyard check` judges every byte and count.
