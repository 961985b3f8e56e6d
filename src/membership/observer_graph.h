// Who watches whom. The graph is a function of the view, and its edges go both ways.
//
// The hosts stand in three shuffled rings, and so do the ranks of each host. A rank watches its neighbours in its own
// host's rings, and the rank in the same place as its own on each neighbouring host. So a process has about a dozen
// watchers at most, a host talks to six others, and the diameter grows as the logarithm of the job. The rings close
// over the failed, which leaves all other pairs of hosts as they were.
#pragma once

#include <vector>

#include "base/function_ref.h"
#include "membership/view.h"

namespace halyard {

// Ascending. `rank` itself need not be alive.
std::vector<Rank> fixed_observers(const View& view, Rank rank);

// For someone outside the job, who has only the cards and an idea of who has failed that may be out of date.
std::vector<Rank> observers_to_tell(std::span<const Endpoint> endpoints, Rank rank, FunctionRef<bool(Rank)> failed);

// The watchers on the same host that look out for `rank`'s exit, and whose exits it looks out for: two at most.
std::vector<Rank> exit_observers(const View& view, Rank rank);

// The neighbours that `host` had before any host failed.
std::vector<HostIndex> first_neighbours(const View& view, HostIndex host);

// How many hops it is from `rank` to the farthest living rank.
int farthest_hops(const View& view, Rank rank);

}  // namespace halyard
