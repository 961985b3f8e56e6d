#include "checkpoint/placement.h"

#include <algorithm>
#include <numeric>

#include "archive/recut.h"
#include "base/digest.h"
#include "cuts/placement.h"

namespace halyard::checkpoint {
namespace {

uint64_t digest_of_numbers(const auto& numbers) { return digest(std::as_bytes(std::span(numbers))); }

std::vector<HostIndex> hosts_among(std::span<const HostIndex> homes, std::span<const Rank> ranks) {
  std::vector<HostIndex> hosts(ranks.size());
  std::ranges::transform(ranks, hosts.begin(), [&](Rank rank) { return homes[rank]; });
  return hosts;
}

bool are_meant_for(const GridCuts& axes, const halyard_grid_options& options) {
  if (std::ssize(axes) != options.dimensions || options.members) return false;
  for (int axis = 0; const std::vector<int64_t>& lengths : axes) {
    if (options.block_cells[axis] || std::reduce(lengths.begin(), lengths.end()) != options.cells[axis]) return false;
    ++axis;
  }
  return true;
}

bool suit(const GridCuts& axes, const halyard_grid_options& options) {
  if (!are_meant_for(axes, options)) return false;
  for (int axis = 0; const std::vector<int64_t>& lengths : axes) {
    if ((options.blocks[axis] != 0 && options.blocks[axis] != std::ssize(lengths)) ||
        (lengths.size() > 1 && std::ranges::min(lengths) < options.min_block_cells))
      return false;
    ++axis;
  }
  return true;
}

}  // namespace

halyard_grid_options with_cuts(const Group& group, halyard_grid_options options) {
  const std::vector<GridCuts>& cuts = group.agent().bootstrap().launch().cuts;
  const auto found = std::ranges::find_if(cuts, [&](const GridCuts& axes) { return suit(axes, options); });
  if (group.members().size() != group.agent().size()) return options;
  if (found == cuts.end()) {
    // Another grid of these cells may take them, and the program may count on the two having the same blocks.
    if (std::ranges::any_of(cuts, [&](const GridCuts& axes) { return are_meant_for(axes, options); }))
      fail(HALYARD_INVALID_ARGUMENT,
           "the cuts that the job has been given for a grid of these cells go against this grid's blocks or "
           "min_block_cells; give it other cuts, or give all such grids the same options");
    return options;
  }
  for (int axis = 0; const std::vector<int64_t>& lengths : *found) {
    options.blocks[axis] = static_cast<int>(lengths.size());
    options.block_cells[axis++] = lengths.data();
  }
  return options;
}

void show_to_launcher(const Grid& grid, const halyard_grid_options& options) {
  const Group& group = grid.group();
  const Decomposition& cut = grid.decomposition();
  const bool has_lengths = std::ranges::any_of(options.block_cells, [](const int64_t* each) { return each; });
  const bool is_rigid = has_lengths || options.members || group.members().size() != group.agent().size();
  if (!is_rigid && group.members().self() == 0 && group.agent().bootstrap().launch().restarts)
    group.agent().bootstrap().report({.kind = Report::Kind::kGridTakesCuts,
                                      .step = digest_of_grid_size(std::span(options.cells).first(options.dimensions))},
                                     {});
  group.agent().recorder().note_grid({.cells = cut.cells(),
                                      .first = cut.block_at(cut.place_of(group.members().self())).low,
                                      .min_block_cells = options.min_block_cells,
                                      .blocks = std::to_array(options.blocks),
                                      .periodic = std::to_array(options.periodic),
                                      .dimensions = static_cast<uint32_t>(options.dimensions),
                                      .order = options.order,
                                      .placement = options.placement,
                                      .is_rigid = is_rigid});
}

bool Placement::Dealt::is_same_on(std::span<const HostIndex> homes) const {
  const std::vector<HostIndex> others = hosts_among(homes, ranks);
  return others == hosts || deal(others) == deal(hosts);
}

std::vector<HostIndex> Placement::homes(const Agent& agent) const {
  const std::lock_guard lock(mutex_);
  std::vector<HostIndex> homes = followed_;
  for (auto rank = static_cast<Rank>(homes.size()); rank < agent.size(); ++rank) homes.push_back(agent.home_of(rank));
  return homes;
}

std::vector<HostIndex> Placement::hosts_for_grid(const Group& group, halyard_grid_options options) {
  options.cost_count = 0;  // costs move the cuts, and give no block to another member
  if (options.placement != HALYARD_PLACE_BY_HOST) return group.members().hosts(group.agent());
  const Decomposition checked(options, std::vector<HostIndex>(group.members().size()));
  std::array<std::vector<int64_t>, 3> lengths;  // the program's own need not outlast its call
  uint64_t question = mix(options.dimensions, options.order, options.min_block_cells);
  for (int axis = 0; axis < checked.dimensions(); ++axis) {
    if (const int64_t* given = options.block_cells[axis]) lengths.at(axis).assign(given, given + options.blocks[axis]);
    question = mix(question, options.cells[axis], options.periodic[axis], options.blocks[axis],
                   digest_of_numbers(lengths.at(axis)));
  }
  return hosts_for(group, question, [options, lengths](std::span<const HostIndex> hosts) {
    halyard_grid_options kept = options;
    for (int axis = 0; axis < kept.dimensions; ++axis)
      if (kept.block_cells[axis]) kept.block_cells[axis] = lengths.at(axis).data();
    const Decomposition cut(kept, hosts);
    return mix(digest_of_numbers(cut.shape()), digest_of_numbers(cut.members()));
  });
}

std::vector<HostIndex> Placement::hosts_for_proposal(const Group& group, Shape shape) {
  return hosts_for(group, digest_of_numbers(shape), [shape](std::span<const HostIndex> hosts) {
    return digest_of_numbers(place_on_grid(shape, hosts));
  });
}

std::vector<HostIndex> Placement::hosts_for(const Group& group, uint64_t question, Deal deal) {
  const Members& members = group.members();
  Dealt dealt;
  dealt.ranks.assign(members.ranks().begin(), members.ranks().end());
  dealt.hosts = members.hosts(group.agent());
  dealt.deal = std::move(deal);
  const std::lock_guard lock(mutex_);
  if (std::ranges::all_of(dealt.ranks, [&](Rank rank) { return std::ranges::binary_search(followers_, rank); }))
    dealt.hosts = hosts_among(followed_, dealt.ranks);
  else if (!followed_.empty() && !dealt.is_same_on(followed_))
    archive::refuse_checkpoint(
        "of a smaller group was saved on other hosts, where this group's blocks went to other ranks");
  return dealt_.insert_or_assign(mix(question, members.digest()), std::move(dealt)).first->second.hosts;
}

void Placement::follow(const Group& group, std::vector<HostIndex> homes) {
  homes.resize(group.agent().size());
  std::vector<Rank> followers(group.members().ranks().begin(), group.members().ranks().end());
  std::ranges::sort(followers);
  const std::lock_guard lock(mutex_);
  if (!std::ranges::all_of(dealt_, [&](const auto& each) { return each.second.is_same_on(homes); }))
    archive::refuse_checkpoint(
        "was saved on other hosts, where a grid or halyard_grid_propose gave the ranks other blocks, and it has memory "
        "that is neither a grid's field nor marked; put as many ranks on each host as then");
  followed_ = std::move(homes);
  followers_ = std::move(followers);
}

}  // namespace halyard::checkpoint
