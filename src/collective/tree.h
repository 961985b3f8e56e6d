// The spanning tree of a group, so that each member needs only a few connections. A run of
// ranks on one host forms a subtree, and only the tops of those subtrees communicate across the network.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "collective/thresholds.h"

namespace halyard {

class Tree {
 public:
  static constexpr size_t kFanOut = thresholds::kTreeFanOut;

  // A subtree, as a range of `order()`. Its first element is the subtree's top.
  struct Branch {
    size_t begin = 0;
    size_t end = 0;

    size_t size() const { return end - begin; }
  };

  // `hosts` and `ranks` have each member's. The tree is the same for everyone, and this is `self`'s view of it.
  Tree(std::span<const HostIndex> hosts, std::span<const Rank> ranks, Member self);

  // By rank, round from member 0. It ignores the hosts, because a floating-point sum's brackets follow it.
  std::span<const Member> order() const { return order_; }
  std::optional<Member> parent() const { return parent_; }
  Branch own() const { return own_; }
  Branch whole() const { return {0, order_.size()}; }
  // The children on this member's host come first.
  std::span<const Branch> children() const { return children_; }

  // Whether all the other members are the top's children, on its host.
  bool is_flat() const { return is_flat_; }

  Member top(Branch branch) const { return order_[branch.begin]; }
  bool holds(Branch branch, Member member) const;

 private:
  std::vector<Branch> split(Branch branch, std::span<const HostIndex> hosts) const;

  std::vector<Member> order_;
  std::optional<Member> parent_;
  Branch own_;
  bool is_flat_;
  std::vector<Branch> children_;
};

// Within one host a step costs no more than sending a message, and the top of the tree sends them all. So a small group
// there, of a power of two, also has a *butterfly*: each member swaps all that it knows with one partner after another,
// and so knows twice as much after each step.
struct ButterflyStep {
  Member partner;
  Tree::Branch branch;  // whom its message speaks for
};
// Empty for any other group. `self` and the partners are places in the tree's order.
std::vector<ButterflyStep> plan_butterfly(std::span<const HostIndex> hosts, Member self);

}  // namespace halyard
