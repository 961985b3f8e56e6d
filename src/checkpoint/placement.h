// The hosts by which this process's grids and proposals deal blocks to ranks.
//
// They decide which data a rank owns, so they are saved with the state. A job that restores unmarked memory on other
// hosts goes on dealing by the saved ones, and every rank thus gets the blocks that it had.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "collective/group.h"
#include "halo/grid.h"

namespace halyard::checkpoint {

// Gives a grid of the whole job the cuts that the launchers have chosen for it, unless it has its own lengths or
// members. Throws if they go against its other options.
halyard_grid_options with_cuts(const Group& group, halyard_grid_options options);
// Tells them what they need to choose such cuts. `options` are the program's own. One thread at a time may call it.
void show_to_launcher(const Grid& grid, const halyard_grid_options& options);

class Placement {
 public:
  // By rank.
  std::vector<HostIndex> homes(const Agent& agent) const;

  // These two give the hosts by member. They throw if the group's members would not all deal alike.
  std::vector<HostIndex> hosts_for_grid(const Group& group, halyard_grid_options options);
  std::vector<HostIndex> hosts_for_proposal(const Group& group, Shape shape);

  // `group` is restoring unmarked memory, which was saved with those `homes`. Throws if they would have dealt any of
  // this process's grids or proposals otherwise.
  void follow(const Group& group, std::vector<HostIndex> homes);

 private:
  // Gives a digest of who gets which block, if the members are on those hosts.
  using Deal = std::function<uint64_t(std::span<const HostIndex>)>;
  struct Dealt {
    std::vector<Rank> ranks;
    std::vector<HostIndex> hosts;
    Deal deal;

    bool is_same_on(std::span<const HostIndex> homes) const;
  };

  std::vector<HostIndex> hosts_for(const Group& group, uint64_t question, Deal deal);

  mutable std::mutex mutex_;
  std::vector<HostIndex> followed_;  // empty until then
  std::vector<Rank> followers_;      // in order
  std::map<uint64_t, Dealt> dealt_;  // by question, since a program may make the same grid for each of its shots
};

}  // namespace halyard::checkpoint
