# A relay could make a hub buffer 256 MiB

**Found by** a review of the code.

**How it showed.** By reading, and then in the test. A stranger who relays a launcher's handshake can write on that connection. A message's proof comes after it, so the hub kept all that a forged length promised.

**Fix.** A message of over 64 KiB is announced by a short one, whose proof covers the length. Any other long one closes the connection at its first four bytes.

**Test.** `launch.Relayed`. Long messages still pass in `launch.Input`.

**Cost.** 29 bytes for each long message.
