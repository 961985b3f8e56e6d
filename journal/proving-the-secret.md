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
process. The launchers and the tools use the same [handshake](../src/path/handshake.h), each with a purpose of its own.

Heartbeats have no connection, so each carries a proof. That was not enough: a stranger could still
[fill the receive buffer](membership-datagrams.md#strangers).

The price was that traffic could be read, and a connection taken over, by someone on its path. [Sealed records](sealed-paths.md) have since ended that, and replaced the proofs of later messages.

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

## The handshake in version 0.2

[handshake.h](../src/path/handshake.h) has its three messages.

Each incarnation has a job id of its own. `from` and `to` are each a rank, and then a word that is 0. Each later proof is a keyed BLAKE2b of the hello and the acceptor's nonce, with
a label for its side. The acceptor hangs up, without a proof, on a hello for another job or another incarnation. Either end
hangs up on a wrong proof, and on a peer that has failed.

The purpose is either to carry frames or, on a Unix socket only, to be handed the acceptor's heap and a writer guard in it. The caller answers with a userfaultfd
or a pidfd of its own, if it has one, by which the acceptor can [cut it off](bugs/writer-stopped-inside-a-put.md) should it fail.

Launchers and tools use the same handshake. Their hellos name whom they call: a hub by the address that was dialled and its entry
of `--rendezvous`, a launcher of the same job by its random token, and one that a tool calls by its host index. Each of their later messages is followed by a proof of 16 bytes, over the
handshake, the direction, the message's number and its bytes. One of over 64 KiB between launchers has another proof right after its length, so that little is buffered unproved.
The hello has a version, now 4, and an acceptor hangs up on any other.

## Each attack, and its defence

| Someone who | Is stopped by |
|---|---|
| connects without the secret | Every connection, the rendezvous and a [tool's](../docs/inspecting.md) included, proves the secret both ways before it carries anything. The secret itself is never sent, and is on no command line. |
| connects in order to test guesses at the secret offline | The caller proves the secret first. Until then it is sent nothing that depends on it. |
| replays a handshake | Both ends put a fresh nonce in each proof. Only the notice of an abort has a single proof, which names the job that has been aborted. |
| listens at the address of a rendezvous or a launcher, and passes the calls on to another | The hello names the launcher that is called, or the *hub*, which is the server of one address of `--rendezvous`. Each later message between launchers, and each answer to a tool, carries a proof that binds it to its handshake. A launcher buffers no more than 64 KiB of a message whose length has not been proved. |
| listens at an address that every host has, such as that of Docker's bridge, and passes ranks' calls on | A rank does not call a peer at an address of its own machine, unless the peer has no other. |
| belongs to another job with the same secret | The proof covers the job's random id. |
| is a rank of an earlier incarnation, or calls one | Each incarnation has its own id, which the proof covers. |
| forges a heartbeat or a verdict | Every datagram carries a proof, over the job's id, both ends and the time. |
| wants a launcher to pass traffic on | A [relay](relays.md#a-relayed-path) takes only calls and datagrams that prove the secret, and passes them only to a rank in its own table. |
| opens thousands of connections and says nothing | Unproven calls may hold only an eighth of a rank's descriptors, for 10 s each, and the silent ones make way first. When the rank is short of descriptors they may hold 16, and are dropped before any path is. A launcher's ports for other launchers together give them half of its spare descriptors. |
| is on another machine, when the job is on one | Such a job listens on loopback only. |
| is another user on the same host | A heap has no name in any file system, and is handed only to a process that has proved the secret. The secret is never empty: a job that has lost it does not start. |
| sends to a rank's Unix sockets, or takes their names first | The names cannot be foreseen. The kernel drops a wake-up that lacks a key, and a descriptor that a stranger sends is closed where that cannot block. |
| forges a status page or a launcher's mailbox, for root's `top`, `why`, `trace` or `drain` to find | The tools open only sealed files in memory and their owner's pipes, check every field, and print no control character. A page counts for a job only if it has that job's secret. |
| plants or lists a launcher's [notes](../docs/spares.md#spares) in `/var/tmp` | They are kept only in a folder that is this user's and closed to others, reached by no other user's link. Someone who makes that folder first only keeps the job from having notes. |
| poses as a launcher, among the ancestors of a process that starts alone | That process writes one process id, and only to a sealed file in that ancestor's memory. |
| plants a checkpoint in a directory that others can write to, or wants to read one | A checkpoint's folder or file that another user owns is refused, and so is such a user's link on the way there, in or below a folder that all can write to, or a sticky one that a group can. New ones are open to their owner only. |

These are not defended:

- **Standing in for an address translator.** A hub cannot tell a stranger who forwards an entry of `--rendezvous` from a router that does, unless
  it knows that entry to be another hub's. That stranger can read the launchers' messages or hold them back, but not change them.
- **Showing root a job that does not exist.** Another user can make `top` list one, and so make it try the handshake at addresses of that user's choice,
  and take in answers for as long as its memory lasts. Choose the job with `--pid`.
