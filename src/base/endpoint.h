#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "base/ip_address.h"

namespace halyard {

// How to reach one process. Cards cross the network as they are.
struct Endpoint {
  Incarnation incarnation = 0;
  HostIndex host = 0;
  uint32_t pid = 0;            // meaningful on that host only
  uint16_t stream_port = 0;    // TCP, for paths
  uint16_t datagram_port = 0;  // UDP, for watching
  uint64_t token = 0;          // random: names the process's local sockets, and tells two claimants to a rank apart
  AddressList addresses;
  uint64_t status_port = 0;  // TCP, at the first address: where its launcher shows the host to tools; 0 for nowhere

  bool operator==(const Endpoint&) const = default;
};
static_assert(sizeof(Endpoint) == 64);

}  // namespace halyard
