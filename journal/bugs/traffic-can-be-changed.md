# Someone on the network's path can read and write a rank's memory

**Found by** the developers, who had listed it by 3db911ab. **Open.**

**Cause.** Between ranks [only the handshake proves the secret](../proving-the-secret.md), and nothing is encrypted. So a connection can be taken over once it is open.

**Why it stays.** The cure is encryption, or a proof on every frame. Neither has been tried. [The manual](../../docs/security.md#not-defended) says to use WireGuard or IPsec.

**Test.** It has no expected failure.
