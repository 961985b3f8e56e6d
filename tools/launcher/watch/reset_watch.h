// Finds that a connection between two of Open MPI's ranks has been reset. Open MPI then drops what was on its way, and
// waits for ever. It closes none before MPI_Finalize, so one that vanishes while the kernel counts a reset is lost.
#pragma once

#include <map>

#include "launcher/process/local_ranks.h"
#include "launcher/process/tcp_sockets.h"

namespace halyard::launcher {

class ResetWatch {
 public:
  // This host's part of `ports`: those at which the ranks listen for MPI. It is to be called at each MPI_Init's fence.
  static Bytes own_ports(const LocalRanks& ranks);

  // `ports` has a part for each host, or is empty until then. `places` gives the other hosts' places in it.
  ResetWatch(const std::vector<Bytes>& ports, const std::map<IpAddress, Rank>& places, size_t own_place)
      : ports_(ports), places_(places), own_place_(own_place) {}

  // Returns the place of a host to which a connection has been lost since the previous call.
  // `broken_calls` is what count_broken_calls gave before the sockets were listed.
  std::optional<Rank> find_loss(std::span<const TcpSocket> sockets, uint64_t broken_calls);
  // For when a program has ended, and may have closed its connections.
  void forget_connections() {
    connections_.clear();
    closed_.take();
  }

 private:
  using Ends = std::tuple<uint16_t, IpAddress, uint16_t>;
  struct Connection {
    Rank place = 0;
    bool has_lasted = false;  // when two ranks call each other at once, one of the calls is soon closed
  };

  static Ends ends_of(const TcpSocket& socket) { return {socket.port, socket.peer, socket.peer_port}; }
  bool listens(size_t place, uint16_t port) const;
  // The other end's, if this is one of MPI's connections, and has carried data both ways.
  std::optional<Rank> place_of_mpis(const TcpSocket& socket) const;

  const std::vector<Bytes>& ports_;
  const std::map<IpAddress, Rank>& places_;
  const size_t own_place_;
  std::map<Ends, Connection> connections_;
  ClosedTcpSockets closed_;
  uint64_t broken_calls_ = 0;
};

}  // namespace halyard::launcher
