# Running out of memory gave wrong bytes, hangs and aborts

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `out-of-memory-put` a strip was signalled with 181,631 wrong bytes. In `out-of-memory-aborts` the failure detector's thread ended the process.
Failing each allocation in turn showed more: a peer that waited for ever in a collective call or a restore, heaps that differed after `halyard_alloc`, and aborts in destructors.

**Cause.** `std::bad_alloc` became a status, and the process went on from wherever it had stopped. In the first case the socket had taken part of a frame and
there was no room to keep the rest, so the retransmission became the rest of its own payload.

**Fix.** A process that stops half-way resigns, as it already did when the event loop ran out.

- `Progress::Locked::complete_or_resign` wraps every change to a link or to the membership view. It drops the connections before the lock is released.
- A `std::bad_alloc` that reaches the API resigns too, since other ranks may be waiting for the rest of the call. Code that has told the other members,
  such as a collective call that has broken its group, throws an `Error` instead, and the process stays.
- The detector's thread and a checkpoint's threads catch it.
- Resigning needs no memory: the error is made when the library is loaded, and giving back a buffer, dropping a connection and ringing a doorbell allocate nothing.
  Nor can the destructors of arena blocks and checkpoints fail.
- Folders are listed with `readdir`, since libstdc++'s `directory_iterator` allocates inside a `noexcept` function.

Undoing a half-sent put was considered and dropped. Its first fragments are on the wire by then, and the error could not say how much had been done.

**Tests.** `tests/allocation` fails each allocation in turn, once and for good, under transfers, collective calls, halo exchanges, checkpoints in memory and in a directory, and the making of groups.

**Cost.** A brief shortage can now cost the rank, where the call used to fail alone. If it is the detector that runs out, the others learn of it
by the silence, after 2.3 s.
