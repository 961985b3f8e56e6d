# A forked child kept a dropped handshake open

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** By reading (K20). A child that is forked during a handshake has a copy of its socket, so the other end did not see it close, and waited for its timeout.

**Fix.** The connection manager shuts a socket down before it closes it, as a path already did. It costs one system call.

**Test.** `ConnectionManagers.HangUpADroppedConnectionThoughAChildHoldsIt`.
