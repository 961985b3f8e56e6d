# Which cipher seals a record?

## The problem

[Sealing](sealed-paths.md) with AES-128-GCM halved the rate of raw strips on a Zen 3, which many cloud machines are. Debian 12's ipsec-mb and OpenSSL have wide code for GCM only with AVX-512.
A checksum in the cipher's place showed that the cipher was most of it. We may write no primitive, so the question was which well-kept library is quick on such a processor.

## Options

OCB (RFC 7253) costs one AES block for each block, and needs no multiplications. libgcrypt 1.10 has it in 256-bit code, and is on nearly every Linux machine.

| µs to encrypt, warm, on a Zen 5 | 72 B | 19 KB | 64 KiB |
|---|--:|--:|--:|
| GCM, ipsec-mb 1.3 | 0.06 | 1.85 | 6.2 |
| GCM, libgcrypt 1.10 | 0.17 | 6.0 | 20.6 |
| GCM, OpenSSL 3.0 | 0.43 | 9.1 | 27.1 |
| **OCB, libgcrypt 1.10** | 0.14 | 1.79 | 5.7 |
| OCB, OpenSSL 3.0 | 0.39 | 3.6 | 11.8 |
| A copy | | 0.3 | 1.1 |

| Zen 3, over TCP, in turns | Not sealed | GCM, ipsec-mb | **OCB, libgcrypt** | OCB, OpenSSL | Only CRC-64 | OCB's rate over GCM's |
|---|--:|--:|--:|--:|--:|--:|
| 27 ranks on 8 cores, stamped: a rank's µs for a step | 378 | 685 | 514 | 604 | 530 | 1.33 ± 0.03 |
| The same, a raw wavefield | 465 | 676 | 560 | | | 1.20 ± 0.07 |
| The same, compressed | 812 | 859 | 853 | | | 1.02 ± 0.05 |
| 27 ranks on 32 cores, stamped | 508 | 935 | 767 | 854 | 777 | 1.16 ± 0.07 |
| 16 hosts of two cores and four ranks, compressed | | 1,150 | 1,146 | | 1,123 | 1.00 ± 0.02 |

**OCB is the one cipher on the wire,** from libgcrypt, or else from OpenSSL. ipsec-mb has gone, and with it a dependency that only x86 had and that was tied to one minor release. Encryption now costs no more than the checksum does.

| The price | |
|---|---|
| A copy before the cipher | OCB's tag covers the plain text, which a library may read apart from the encryption. The source of a get's reply can be changing, and its record would look damaged. So a record is first gathered in its buffer. |
| Hosts with AVX-512, a new OpenSSL and no libgcrypt | OpenSSL 4.0's GCM took 4.6 µs. We did not time its OCB, which we expect to be that of 3.0. |
| OCB is not among NIST's modes | Neither was the rest of the handshake |
| Not run | Any processor of Intel's or Arm's |

Not tried: AEGIS, which needs libsodium 1.0.19, and ipsec-mb 2, which is said to have 256-bit code. Debian 12 has neither.

## A wrong guess

That compressed steps would gain 2% to 3%, by the cipher's warm speed. They gained nothing that we could measure. Those steps wait for memory, and a checksum in the cipher's place saves only 2% of them.
