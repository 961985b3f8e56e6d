// What the kernel knows of a TCP socket.
#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>

#include "base/handles.h"

namespace halyard {

struct TcpFacts : tcp_info {
  explicit TcpFacts(const Fd& socket) : tcp_info{} {
    socklen_t size = sizeof(tcp_info);
    getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, static_cast<tcp_info*>(this), &size);
  }

  // The kernel's header has no names for the states, and the C library's lacks the newer fields.
  bool established() const { return tcpi_state == 1; }
  bool connecting() const { return tcpi_state == 2; }
  // Its oldest bytes have timed out, and have still not been acknowledged.
  bool timing_out() const { return established() && tcpi_retransmits != 0; }
};

}  // namespace halyard
