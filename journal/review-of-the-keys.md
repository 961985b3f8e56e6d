# Does the key schedule hold?

A model that had not written [the seal](sealed-paths.md#keys) read it: `src/seal`, the handshake, and every caller of `take_seals`. Nothing was proved formally, and no person has read it. It found no way to read, forge or replay a record without the secret.

| Question | Finding |
|---|---|
| Can two streams get one key? | Each end's own fresh nonce, of 120 or 128 bits, enters the key that it seals with. So a replayed hello or challenge cannot make an honest sender repeat one. Nonces come from the kernel each time, so a fork repeats none. |
| Reflection | The direction enters the key, and the three proofs have labels of their own. Every part is hashed behind its length. |
| Can a nonce repeat? | It is the IV xor a 64-bit number that never starts again. A resend is sealed afresh, and a record that was sealed but not sent breaks its connection. |
| Do the ends change keys together? | Both count the content of records that have opened, and nothing follows one that has not |
| Wear | 64 GiB is 2^32 blocks, so the advantage against one key is about 2^-64. Each key allows one attempt at forgery. The IV is secret and differs for each key, so a search gains nothing from a job's millions of keys. |
| Downgrade | The kind of seal is under all three proofs, and in the key. Ranks and the mesh refuse another kind, a hub takes it only to refuse the caller, and a tool's question must be encrypted. |
| The length | It is not associated data, but GCM covers the ciphertext's length. Its own check is XXH3 under a salt, which an attacker should be assumed to learn. That tells nothing of the key, and can only make a reader wait. |
| Unchecked plaintext | It is decrypted in a private buffer. Both libraries' tags are compared in constant time. |
| Truncation | A close is not authenticated. Nothing takes one for success: links have acknowledgements, and messages their lengths. |

## What to watch

- A `Handshake` can be copied, and a copy has its own `seals_taken_`. Two copies of a caller's that were both completed would, with a replayed challenge, seal under one key. Today only an abort notice uses one opening twice, and it never goes further.
- The secret is hashed once, with no salt or work factor, and there is no forward secrecy. [The manual](../docs/security.md#not-defended) says both.
- A virtual machine that is cloned in mid-job repeats nonces on the connections that were open, as it would with TLS.
- A refusal is not authenticated, and counts towards a cut. A datagram's `can_wait` byte is outside its proof, and only chooses a queue. Both allow no more than denial of service.
- OpenSSL's cipher comes from a library context of our own, so a machine's FIPS configuration does not apply to it.
