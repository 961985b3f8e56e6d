# How is all that is not a rank's path encrypted?

Launchers' messages had a Poly1305 proof, and were readable: checkpoints, rank 0's input and the record. What ranks swapped through a foreign launcher was readable too, and half of it had no proof.

## Every socket that crosses hosts

| Socket | Carries | Protection |
|---|---|---|
| A hub's port | The rendezvous | Sealed messages |
| The mesh's port, two lanes | The record, endpoints, PMI and PMIx data, shards, input, and launchers' messages round a cut | Sealed messages |
| The status port, TCP | `halyard top` and `why` | Sealed messages, always encrypted |
| The same | A rank's call to a relay; an abort notice | They are only a hello, with its proof. What a relay then splices is sealed between the two ranks. |
| The status port, UDP | Copies of datagrams | Their proof, checked by the relay and again by the rank |
| A rank's ports | Frames and datagrams | [The paths' own](sealed-paths.md) |
| PMI, PMIx or a callback of another launcher | Two small items for each rank | XChaCha20-Poly1305 for each item |
| ssh, under `--hostfile` | The secret, input, output and orders | ssh's |
| `--metrics` | A dozen numbers | None. Prometheus does not have the job's secret. It is off unless asked for, changes nothing, and can be bound to loopback. |

`halyard drain` uses no socket, and the port for PMIx is on loopback. Without `--hostfile`, output never leaves its host. Probes of a cut only connect.

## Messages

`SealedMessages` cuts a message into records, and seals them only as the socket takes them, through 288 KiB that stay in the cache. So a shard is read once at the sender, and written once at the receiver.
That removed three passes: Poly1305 at each end, and the zeroing of the receiver's buffer. A fourth was a copy of each shard to append one byte, for which the encoder now leaves room.

Launchers seal even on loopback. Choosing by address would have been a second mode, and a proxy on loopback may lead anywhere.

## What damage costs

A bad record closes its connection. The mesh has never promised delivery, and every user repeats its state, so no acknowledgements were added. The next message dials again.

| Question | Choice | Why not otherwise |
|---|---|---|
| Who knows? | The receiver counts it, and tells the sender in a message of its own | Only the sender can take another way |
| A link that keeps damaging | After eight, each within 10 s of the last, both ends name it, and every message also goes through a relay until 10 s pass with none | Refusing the link outright ends a job of two hosts that could have gone on. If nothing passes and there is no relay, it is silent, and so a cut. |
| A damaged handshake | It is dialled again. A refusal by a known peer counts towards a bad link, except on loopback, but is not in the count of damaged messages. | It looks just like a stranger with another secret, and on loopback ports are reused at once |
| A tool's question | Asked up to five times | |
| A foreign launcher's allgather | Each item is sent twice, and either copy will do | Ranks cannot agree to repeat a round that only some saw damaged: the vote could be damaged too |
| ssh | It ends the connection, and the host is lost as at any broken ssh | A launcher cannot tell that from its command's death, after which it must be gone in 4 s. Calling again would need a second protocol with replay under the first. **So here a flip costs a restart, though never a wrong byte.** |

A hub takes a call of either setting, so that it can say why it refuses. It believes the handshake and not the message about which that is, since anyone on the path can write to a connection that has only checksums.

## Many flips

Two runs for each setting made 121,409 flips with encryption and 125,056 without. No message was wrong, and every pair still answered at the end. Each took about 80 s:

    DAMAGES=50000 build/tests/bin/mesh_test --gtest_filter='*HandshakesLengths*'

The first long runs failed for want of flips. The switch harmed each connection once, perhaps in its idle direction, so in the end only sound connections were left. It now harms those again.
