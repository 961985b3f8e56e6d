# How is every byte between ranks encrypted and checked?

*The cipher is [now AES-OCB](which-cipher.md), and ipsec-mb has gone. The costs below are those of AES-GCM.*

One bit that was flipped between two hosts, with TCP's checksum still right, [gave a wrong result with status 0](bugs/traffic-can-be-changed.md). The same gap let anyone on the path write a rank's memory.
The budget for closing it was 5% of a compressed step's processor time, 20% of a raw one, and 1 µs of an 8-byte put.

## Records

A path's bytes travel as records: a length, a check of the length, up to 96 KiB, and a tag. [record.h](../src/seal/record.h) has the layout. The seal is under the link and above the socket,
so a resent fragment is sealed afresh, and a relay splices what it cannot read. A record that does not open closes its path, and the link resends as after a reset.

| Question | Choice | Why not otherwise |
|---|---|---|
| TLS? | No | The kernel here has none of its own. OpenSSL's has records of 16 KiB and buffers of its own, and could not share one system call among six paths. |
| A flipped length | It has a 32-bit check of its own | A length that only the tag covers makes the reader wait for bytes that were never sent. The check need not be cryptographic, since the tag covers the length too. |
| Small frames | They share one record, sealed at the flush | OpenSSL 3.0 takes 0.4 µs for each record, which is more than a put in a burst |
| No encryption | CRC-64, seeded with the stream's salt and the record's number | 32 bits would pass one garbled record in four billion. The seed catches replays and reordering. |
| One host | Not sealed, unless forced | The caller's hello says which, under its proof. An acceptor refuses an unsealed call from another host. |

A sender reads the source once, and encrypts it into a pooled buffer that the kernel then copies from the cache. A receiver reads into such a buffer, decrypts in place, checks the tag, and makes the one copy to the heap.
That is one `recv` for a strip, where reading straight into the heap took a peek, a `FIONREAD` and a `recvmsg`.

## Keys

Each direction's secret is the job's keyed BLAKE2b of the whole hello, the acceptor's nonce and the direction. The hello has the job, both ends, the kind of seal and the caller's nonce. So a new path, a restart and a replayed hello all get new keys.
A handshake gives out its seals once, and a sealer cannot be copied. From that secret libsodium's KDF draws the key, the IV, the checks' salt and the next secret. The nonce is the IV, xor the record's number.

Both ends go on to the next keys after 64 GiB, with each record counted as 256 bytes more. They count alike, so no message is needed. One edge of the main job gets there in about 90 minutes.
There is no exchange of ephemeral keys, so whoever learns the secret can read a recording. That would add two curve operations at each end to every one of a restart's connections.

## Which library

| µs to seal on a Zen 5, warm / cold | 64 B | 19 KB | 64 KiB |
|---|--:|--:|--:|
| AES-128-GCM, OpenSSL 3.0 | 0.40 / 0.9 | 7.1 / 8.3 | 23 / 25 |
| The same, ipsec-mb 1.3 | 0.06 / 0.3 | 1.7 / 3.8 | 6.0 / 10 |
| The same, OpenSSL 4.0 | 0.12 / 0.6 | 1.5 / 3.4 | 4.6 / 8.1 |

One cipher on the wire lets each host use its fastest. Neither library is linked. Linked, ours would decide which `libcrypto` a Python or an MPI gets later, or our calls could bind to a program's own copy, even in a job on one host.
Each is loaded in `halyard_init`, and called through its handle. A program that loads a newer `libcrypto.so.3` only after that still gets the one that is there, on a host without ipsec-mb.

- OpenSSL frees its default context in an exit handler, while our threads still acknowledge. So the cipher is fetched from a context of our own.
- The layout of ipsec-mb's manager is known only from its header, so another minor release than the header's is passed over.
- The same binary passed the layer's tests with OpenSSL 1.1.1w, 3.0 and 4.0.1, and the source compiles against all three. Nothing was run on Arm.

## A link that keeps damaging data

Pings cannot find such a link, since TCP thinks that all is well. Without a rule, the two ends would reconnect until the start-up timeout.

| Rule | |
|---|---|
| A rate of damage | It would evict a host whose job is going on well enough |
| The receiver judges | It cannot tell whether the sender makes progress. Damaged acknowledgements would look like a cut while data flowed. |
| **The receiver tells, and the sender judges** | Chosen. The notice is a flag of the next acknowledgement, on any path. A refused handshake counts too. |

Eight in a row, while the oldest fragment stays unacknowledged, make the sender call a relay and report a stall. In 80 runs with no relay, every rank had its answer within 2.62 s. With one, nobody failed.
While a relay is in use, the direct route is tried again about once a second. Eight in all draw the warning that names both hosts.

## What it costs

`bench/sealing` makes these figures: one rank's processor time for a step of six 64 KiB strips, in µs, with the benchmark's own filling and checking. The base is 48d5a931, run in turn.

| Zen 3, 32 cores; medians of 4 | 48d5a931 | ipsec-mb | OpenSSL 3.0 | Checksum |
|---|--:|--:|--:|--:|
| 216 ranks on 27 hosts, compressed | 2,195 (2,151 to 2,291) | 2,266: +3% | 2,303: +5% | 2,213: +1% |
| 216 ranks on one host, compressed | 2,070 (1,963 to 2,216) | 2,256: +9% | 2,255: +9% | 2,225: +7% |
| 216 ranks, raw | 821 (774 to 842) | 1,203: +47% | 1,227: +49% | 1,126: +37% |
| 27 ranks, raw | 443 (418 to 466) | 885: +100% | 916: +107% | 738: +67% |
| An 8-byte put, one way | 8.9 | 9.2 | 10.4 | 9.2 |

Another such run, on a machine that was short of its cores, moved by a factor of two and is left out. An earlier one had −2% for the second row and +53% for the third.

| Zen 5, 27 ranks on 4 cores of a busy machine; medians of 7 to 15 pairs | 48d5a931 | ipsec-mb | OpenSSL 3.0 | OpenSSL 4.0 | Checksum |
|---|--:|--:|--:|--:|--:|
| Compressed, one host, twice | 670, 745 | +8%, +7% | +25% | +8% | 0% |
| Compressed, 9 hosts | 592 | +11% | +18% | | +5% |
| Raw, one host, twice | 412, 465 | +19%, +21% | +93% | +18% | +1% |
| Raw, 9 hosts | 326 | +25% | +83% | | +7% |
| An 8-byte put | 11.5 | +0.5 µs | +1.8 µs | +1.3 µs | 0 |

Single runs there moved by 10% and more. **So the budget is met for the put with ipsec-mb, about met for a raw step on a Zen 5, and missed for a raw step on a Zen 3.** A compressed step is within it only where the step itself is dear.

- On a Zen 5 the checksum costs about nothing, so the copies are paid for by the system calls that went, and what is left is the cipher: 15.5% of a raw step's samples, and 4.9% of a compressed one's.
- About 30% of the cipher's time for a compressed strip is outside its main loop, scattered over 100 KB of code that has left the cache.
- **A wrong guess:** that ipsec-mb is faster everywhere. Release 1.3 uses wide AES only with AVX-512, so on a Zen 3 it equals OpenSSL 3.0.
- **Another:** that the Zen 3's kernel copies were slowed by the 24 bytes that now shift a payload. A profile shows the copy to the receiver no slower than before. The cost is spread over the passes, with 512 KiB of L2.

## What is lost with sendfile

A raw strip that the program lends must be copied, for a resend. That copy used to be the only one, since `sendfile` sent from it. A sealed path cannot do that, so the sender has three passes: the cipher, the kernel's copy, and that one.
In profiles of a raw step, the kernel's copy is 1.8% on a Zen 5 and about 10 µs a strip on a Zen 3. The receiver's copy from the buffer to the heap is 3.5%, and about as much on a Zen 3. Compressed strips between hosts never used `sendfile`.

The copy for a resend was first a `memcpy`, at 5.3% of a raw step's samples. With non-temporal stores it is 4.4%, and evicts nothing. The staging buffer now serves only TCP within one host.

Not tried: keeping the ciphertext as the copy for a resend, which would save that pass but needs a dead path's key; and fetching the heap's lines while the record is decrypted.

## Tests

With 5% of all TCP and UDP packets between ranks hit on a bridge, 100,120 flips with encryption and 100,107 without gave no wrong byte, no failure and no restart, in 6.6 and 6.8 million puts:

    tests/faults/run.py flipped-bits --flips 100000 --percent 5 --rate 0 --encrypt off

With the launchers' packets hit as well, 100,034 and 100,100 flips did the same, in about 250 s each. That load saves no checkpoint, and one that does [used to stall](bugs/flips-stall-a-save.md).

**A damaged third message.** The caller counts itself admitted once it has sent its proof, and the acceptor only closed. So no damage was counted, and each new call seemed to succeed.
The acceptor now answers a wrong proof with zeros, which the caller finds to be a damaged record. Counting it at the acceptor would not do, since only the caller may be waiting, and the hello could be a replay.
With that alone, `faults.damaged_proofs.relayed` took 0.6 to 2.3 s, and lost a rank in one run of seven: a relay was not called while a young handshake seemed to wait for a busy process, and one nearly always did. Recent damage now overrules that, and 24 runs took 0.3 to 0.4 s.
