# Proving the secret, and no more

This page was written afterwards, from the code and its tests. Only the chosen design was built, so the others have no numbers.

## The problem

A port is a way to write a process's memory. Strangers, other jobs and failed incarnations must be kept out, at no cost to a strip.

## Options

| | Why not |
|---|---|
| Send the secret, or a fixed token | Whoever overhears one call can make the next. It does not tell two incarnations apart. |
| TLS, or a proof on each frame | A payload is read straight into the heap, and could not be checked before it had landed. Every byte would need another pass. |
| **Challenge and response, once for each connection** | Chosen. It costs a round trip, which set-up calls pay in advance. |

The proof is libsodium's keyed BLAKE2b. It covers the job and both incarnations, so the same check that refuses a stranger fences a failed
process. The launchers and the tools use the same [handshake](../docs/protocol.md#the-handshake), each with a purpose of its own.

Heartbeats have no connection, so each carries a proof. That was not enough: a stranger could still
[fill the receive buffer](membership-datagrams.md#strangers).

The price is that traffic can be read, and a connection taken over, by someone on its path. [security.md](../docs/security.md) says so.

## The acceptor proved itself to anyone

At first the acceptor answered any hello with its proof. A rank checked the job's random id before it did, but the rendezvous has no id
to check. One connection and 14 ms of guessing gave away the secret `4711`.

| | |
|---|---|
| The acceptor sends only a nonce, and proves itself last | Four messages: one more half round trip for every path. |
| **The hello carries a proof of its own** | Chosen. Still three messages. That proof can be replayed, and a replay does draw the acceptor's proof, but whoever overheard it already had one to guess against. |

Either way the caller now gives a proof to whatever answers its call. Only a password-authenticated key exchange avoids that, so secrets
of under 16 characters are refused as well.

The hole came from having three copies of the code that moves a handshake's bytes, of which only one looked at the hello before
answering. There is now one, `HandshakePump`, and every acceptor must give it that check.
