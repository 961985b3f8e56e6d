#include "collective/tree.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace halyard {
namespace {

// Splits `count` items into runs of nearly equal length. `start(i)` is the position in the order at which item i
// begins.
template <typename Start>
void split_evenly(size_t count, const Start& start, std::vector<Tree::Branch>& branches) {
  const size_t runs = std::min(count, Tree::kFanOut);
  for (size_t run = 0; run < runs; ++run)
    branches.push_back({start(count * run / runs), start(count * (run + 1) / runs)});
}

bool has_flat_tree(std::span<const HostIndex> hosts) {
  return hosts.size() <= Tree::kFanOut + 1 && std::ranges::count(hosts, hosts.front()) == std::ssize(hosts);
}

}  // namespace

Tree::Tree(std::span<const HostIndex> hosts, std::span<const Rank> ranks, Member self)
    : order_(hosts.size()), own_{0, hosts.size()}, is_flat_(has_flat_tree(hosts)) {
  std::iota(order_.begin(), order_.end(), 0);
  std::ranges::sort(order_, {}, [&](Member member) { return ranks[member]; });
  std::rotate(order_.begin(), std::ranges::find(order_, 0), order_.end());

  for (children_ = split(own_, hosts); top(own_) != self; children_ = split(own_, hosts)) {
    parent_ = top(own_);
    own_ = *std::ranges::find_if(children_, [&](Branch child) { return holds(child, self); });
  }
}

bool Tree::holds(Branch branch, Member member) const {
  const auto run = order().subspan(branch.begin, branch.size());
  return std::ranges::find(run, member) != run.end();
}

std::vector<Tree::Branch> Tree::split(Branch branch, std::span<const HostIndex> hosts) const {
  std::vector<size_t> host_ends;
  for (size_t at = branch.begin + 1; at <= branch.end; ++at)
    if (at == branch.end || hosts[order_[at]] != hosts[order_[at - 1]]) host_ends.push_back(at);

  const size_t first = branch.begin + 1;
  const auto member_start = [&](size_t member) { return first + member; };
  const auto host_start = [&](size_t host) { return host_ends[host]; };
  std::vector<Branch> children;
  split_evenly(host_ends.front() - first, member_start, children);
  split_evenly(host_ends.size() - 1, host_start, children);
  return children;
}

std::vector<ButterflyStep> plan_butterfly(std::span<const HostIndex> hosts, Member self) {
  const size_t members = hosts.size();
  const bool has_one = std::has_single_bit(members) && has_flat_tree(hosts);
  std::vector<ButterflyStep> steps;
  for (size_t width = 1; has_one && width < members; width *= 2) {
    const size_t partner = self ^ width;
    steps.push_back({static_cast<Member>(partner), {partner / width * width, partner / width * width + width}});
  }
  return steps;
}

}  // namespace halyard
