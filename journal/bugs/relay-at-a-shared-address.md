# Another user could stand between two ranks, at an address that both hosts have

**Found by:** not recorded.

**How it showed.** Under `mpirun` or `srun` a rank lists all its interfaces, and Docker gives every machine the address 172.17.0.1. A call to a peer at that address stayed on
the caller's machine. Any user there could listen at the peer's port and pass the call on. The handshake then succeeded, and the job's frames went through that user, who could change them.

**Cause.** A rank called every address that its peer listed. The handshake names both ranks, but a relay to the right rank changes neither name, and frames carry no proof.

**Fix.** A rank leaves out those of a peer's addresses that its own machine has (`without_own`), for its paths and its reachability probes. If all of them are, the peer is on this machine, and holds the port itself.
The first fix knew only the interfaces that were up at the start, and the relay still worked at one that was down or came later. The second looked at the socket's own end, and missed
secondary addresses and blocks that are routed to the machine itself. `connect_peer` now asks the kernel for the route before each call.
Putting both ends' addresses into the proof was rejected, since it breaks networks that translate the caller's.

**Tests.** `launch.Strangers`, and `PeersAddresses` in `path`.

**Cost.** A question to the kernel for each address, at each call to a peer that has several. Such an address never led to the peer.
