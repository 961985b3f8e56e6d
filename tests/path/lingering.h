// What any user of the host can do to a Unix socket: send it a descriptor whose last close blocks for an hour.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard {

class Lingering {
 public:
  // Whether the message was sent. It then holds the only reference.
  bool send_over(const Fd& socket, ByteView bytes, int flags = 0) {
    const Fd stuck = connect_tcp(loopback_address(), never_reads_.port);
    pollfd connecting{stuck.get(), POLLOUT, 0};
    EXPECT_EQ(poll(&connecting, 1, -1), 1);
    for (const Bytes filler(kMiB); send(stuck.get(), filler.data(), filler.size(), MSG_NOSIGNAL) > 0;) continue;
    const linger an_hour{1, 3600};
    setsockopt(stuck.get(), SOL_SOCKET, SO_LINGER, &an_hour, sizeof an_hour);
    const bool sent = send_with_descriptor(socket, bytes, stuck, flags);
    if (!sent) abort_on_close(stuck);
    return sent;
  }

 private:
  BoundSocket never_reads_ = bind_socket(SOCK_STREAM, loopback_address(), {});
};

}  // namespace halyard
