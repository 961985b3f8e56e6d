#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "base/ip_address.h"

namespace halyard {

// How to reach one process. It crosses the network with this layout.
struct Endpoint {
  Incarnation incarnation = 0;
  HostIndex host = 0;          // the index of the launcher that runs the process
  uint32_t pid = 0;            // meaningful on that host only
  uint16_t stream_port = 0;    // TCP, for paths
  uint16_t datagram_port = 0;  // UDP, for the failure detector
  uint64_t token = 0;          // random: names the process's local sockets
  AddressList addresses;
  uint16_t status_port = 0;    // TCP, at the first address: where its launcher answers halyard top and why; or 0
  uint16_t home_plus_one = 0;  // see `home`; zero if the rank runs under the index that it started with
  // Random for each launcher, and zero without one. It tells a spare from the machine whose index the spare took.
  uint32_t launcher_id = 0;

  // The host index that the rank had when the job started. Unlike `host`, it is the same for every incarnation.
  HostIndex home() const { return home_plus_one == 0 ? host : home_plus_one - 1; }
  void set_host(HostIndex new_host, HostIndex home) {
    host = new_host;
    home_plus_one = new_host == home ? 0 : home + 1;
  }

  // As in halyard_init_options. These are the two bits of the token that are not random.
  int compares_types() const { return static_cast<int>(token & 3); }
  void set_compares_types(int way) { token = (token & ~uint64_t{3}) | static_cast<uint64_t>(way); }
  // Leaves what other hosts need, all of which can be the same for the rank's next process.
  void forget_process() { pid = 0, token = compares_types(); }

  bool operator==(const Endpoint&) const = default;
};
static_assert(sizeof(Endpoint) == 64);

using MachineId = uint64_t;
inline MachineId machine_of(const Endpoint& endpoint) { return uint64_t{endpoint.host} << 32 | endpoint.launcher_id; }

// Whether two processes can share memory and see each other's pids. Equal host indices do not show that, because a
// spare can take over an index while processes on the old machine still run.
inline bool same_machine(const Endpoint& one, const Endpoint& other) { return machine_of(one) == machine_of(other); }

}  // namespace halyard
