#include "shmem/shared_team.h"

#include <sys/resource.h>

#include <algorithm>

#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

bool can_map_all(const Pe& pe, const std::vector<int>& ranks) {
  const auto can_map = [&](int rank) {
    int can = 0;
    return halyard_can_point_to(pe.anchor, rank, &can) != HALYARD_OK || can;
  };
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_AS, &limit);
  if (limit.rlim_cur != RLIM_INFINITY)
    return limit.rlim_cur / ranks.size() >= kAddressBytesPerPe && std::ranges::all_of(ranks, can_map);
  // With no limit, a heap is out of reach only because of a PE's settings, which shows if each tries the next.
  const auto next = std::ranges::upper_bound(ranks, pe.rank);
  return can_map(next == ranks.end() ? ranks.front() : *next);
}

}  // namespace

halyard_status agree_on_shared_team(Pe& pe) {
  std::vector<int> hosts(pe.size);
  for (int rank = 0; rank < pe.size; ++rank) halyard_current_host_of(rank, &hosts[rank]);
  const int own_host = hosts[pe.rank];
  std::vector<int> ranks;
  for (int rank = 0; rank < pe.size; ++rank)
    if (hosts[rank] == own_host) ranks.push_back(rank);

  // Each host has a word, which any of its PEs can set.
  std::vector<uint32_t> found_unmappable(std::ranges::max(hosts) + 1);
  found_unmappable[own_host] = !can_map_all(pe, ranks);
  std::vector<uint32_t> agreed(found_unmappable.size());
  const halyard_status status = halyard_allreduce(HALYARD_WORLD, found_unmappable.data(), agreed.data(), agreed.size(),
                                                  HALYARD_UINT32, HALYARD_MAX);
  const bool alone = (status == HALYARD_OK ? agreed : found_unmappable)[own_host] != 0;
  pe.shared_ranks = alone ? std::vector{pe.rank} : std::move(ranks);
  return status;
}

}  // namespace halyard::shmem
