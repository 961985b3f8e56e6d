#include "membership/relays.h"

#include <algorithm>

#include "base/digest.h"
#include "membership/observer_graph.h"
#include "membership/thresholds.h"

namespace halyard {
namespace {

constexpr HostIndex kHostsForEachNearOne = 8;  // on each side of a host

}  // namespace

std::vector<const Endpoint*> relays_between(const View& view, HostIndex one, HostIndex other) {
  std::vector<const Endpoint*> relays;
  if (one == other) return relays;
  const auto [lower, higher] = std::minmax(one, other);
  const uint32_t start = mix(lower, higher);
  std::vector<HostIndex> hosts = first_neighbours(view, lower);
  if (!hosts.empty()) std::rotate(hosts.begin(), hosts.begin() + start % std::ssize(hosts), hosts.end());
  // Hosts that are close in index tend to share a switch, and so to be behind the same cut.
  const int64_t near = view.host_count() / kHostsForEachNearOne;
  std::stable_partition(hosts.begin(), hosts.end(),
                        [&](int64_t host) { return std::min(std::abs(host - one), std::abs(host - other)) > near; });
  const size_t most = view.host_count() > thresholds::kLargeNetworkHosts ? thresholds::kRelaysForAPair : hosts.size();
  for (const HostIndex host : hosts) {
    const Endpoint& endpoint = view.endpoint(view.ranks_on(host).front());
    if (host != higher && endpoint.status_port != 0 && relays.size() < most) relays.push_back(&endpoint);
  }
  return relays;
}

}  // namespace halyard
