// Sockets whose other end has not proved the secret. Any user of the host can connect to a Unix socket, and send it a
// descriptor whose last close blocks, such as a TCP socket with SO_LINGER and unsent data. Reading that message closes
// the descriptor, and so does closing the socket with the message unread. So neither may be done by a thread that
// matters.
#pragma once

#include <sys/types.h>

#include "base/handles.h"

namespace halyard {

// As recv, but fails with EBADMSG, and reads nothing, if a descriptor comes with the bytes.
ssize_t receive_only_bytes(const Fd& socket, ByteSpan space);

// Neither blocks, whatever was sent. The second is for a listening socket, and the calls that it has not accepted.
void close_unproven(Fd socket) noexcept;
void close_listener(Fd listener) noexcept;

}  // namespace halyard
