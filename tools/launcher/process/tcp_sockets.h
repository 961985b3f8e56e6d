// What the kernel knows of this machine's TCP sockets, whichever process has them.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

#include "base/handles.h"
#include "base/ip_address.h"
#include "base/time.h"

namespace halyard::launcher {

struct TcpSocket {
  ino_t inode = 0;
  IpAddress peer;
  uint16_t port = 0;
  uint16_t peer_port = 0;
  bool is_connected = false;
  bool is_unanswered = false;       // TCP has sent something again, or has probed, and has had no answer yet
  uint64_t bytes_acknowledged = 0;  // a call counts as one
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;  // each counted once
  Duration since_heard{};   // if it is connected
};

// Those that are connected or connecting. None if the kernel does not tell.
std::vector<TcpSocket> list_tcp_sockets();
std::vector<TcpSocket> list_tcp_listeners();

// The kernel tells of each socket that it destroys, however short its life was. It drops what finds no room.
class ClosedTcpSockets {
 public:
  ClosedTcpSockets();
  // Those since the previous call.
  std::vector<TcpSocket> take();

 private:
  Fd kernel_;
};

// The inodes of the sockets that these processes, and their descendants, have open.
std::set<ino_t> sockets_of(std::vector<pid_t> processes);

}  // namespace halyard::launcher
