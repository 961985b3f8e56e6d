#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"

namespace halyard {

using Ipv4 = uint32_t;  // in network byte order

// How to reach one process. Cards cross the network as they are.
struct Endpoint {
  static constexpr size_t kMaxAddresses = 4;

  Incarnation incarnation = 0;
  HostIndex host = 0;
  uint32_t pid = 0;            // meaningful on that host only
  uint16_t stream_port = 0;    // TCP, for paths
  uint16_t datagram_port = 0;  // UDP, for watching
  uint64_t token = 0;          // random: names the process's local sockets, and tells two claimants to a rank apart
  std::array<Ipv4, kMaxAddresses> addresses{};  // zero after the last
  uint64_t status_port = 0;  // TCP, at the first address: where its launcher shows the host to tools; 0 for nowhere

  size_t address_count() const {
    size_t count = 0;
    while (count < kMaxAddresses && addresses[count] != 0) ++count;
    return count;
  }
  bool operator==(const Endpoint&) const = default;
};
static_assert(sizeof(Endpoint) == 48);

}  // namespace halyard
