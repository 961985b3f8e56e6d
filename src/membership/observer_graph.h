// Which processes monitor which. The graph is a function of the view, and monitoring is mutual.
//
// The hosts are arranged in three shuffled rings, and so are the ranks of each host. A rank observes its neighbours in
// its own host's rings, and the rank in the same position as its own on each neighbouring host. So a process has about
// a dozen observers at most, a host talks to six others, and the graph's diameter grows as the logarithm of the job's
// size. The rings skip the failed, which leaves all other pairs of hosts unchanged.
#pragma once

#include <vector>

#include "base/function_ref.h"
#include "membership/view.h"

namespace halyard {

// The observers of `rank`, in ascending order. `rank` itself need not be alive.
std::vector<Rank> fixed_observers(const View& view, Rank rank);

// The ranks that a launcher should tell of `rank`'s exit. Its idea of who has `failed` may be out of date.
std::vector<Rank> observers_to_tell(std::span<const Endpoint> endpoints, Rank rank, FunctionRef<bool(Rank)> failed);

// The local observers, two at most, that monitor `rank`'s exit, and whose exits it monitors.
std::vector<Rank> exit_observers(const View& view, Rank rank);

// The neighbours that `host` had before any host failed.
std::vector<HostIndex> first_neighbours(const View& view, HostIndex host);

}  // namespace halyard
