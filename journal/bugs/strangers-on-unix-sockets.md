# Any user of the host could hang a rank, or keep jobs from starting

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `lingering-descriptor-hangs-rank` sent a rank a TCP socket with `SO_LINGER`. Reading the message closed it, and blocked with the agent's lock held.
`doorbell-squat` bound a rank's doorbell name before the rank did.

**Cause.** Abstract sockets are open to every user, and the doorbell's name followed from the name of the rank's other socket.

**Fix.** The doorbell's name and a key follow from the secret, and a socket filter drops a datagram without the key while it is still the sender's. On the stream socket, the handshake peeks
before it reads, and refuses a message with a descriptor. An unproven socket with unread bytes is closed by a thread that is exiting, which the kernel never lets linger (`path/unproven.cc`).

The first version was broken in review: a peek passes over an out-of-band byte, and the read then closes its descriptor. Those sockets now have `SO_OOBINLINE`.

`SO_PASSRIGHTS` would be simpler, but needs Linux 6.16. Refusing other users by `SO_PEERCRED` is not enough, since closing the refused socket blocks as well.

**Tests.** In `path`: `Doorbell.QueuesNothingFromAStrangerWhoKnowsItsName`, `Doorbell.HasANameThatCannotBeTakenFirstWithoutTheSecret`, `ConnectionManagers.AreNotHeldUpByADescriptorThatAStrangerSends`, `ConnectionManagers.AreNotHeldUpByADescriptorThatIsSentOutOfBand` and
`ConnectionManagers.CanBeDestroyedWithSuchADescriptorInACallThatWasNotAccepted`.

**Cost.** One keyed hash for each ring of a doorbell, and one more system call for each message of a handshake. Each stranger that leaves bytes unread costs the start of a thread.
