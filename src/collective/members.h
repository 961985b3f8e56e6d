// A group's list of ranks, and its tree. It never changes, and groups with the same list share one object.
#pragma once

#include <vector>

#include "agent/agent.h"
#include "collective/tree.h"

namespace halyard {

class Members {
 public:
  // Throws unless the ranks are distinct ranks of the job, this process's among them.
  Members(const Agent& agent, std::vector<Rank> ranks);

  Member size() const { return static_cast<Member>(ranks_.size()); }
  std::span<const Rank> ranks() const { return ranks_; }
  Member self() const { return self_; }
  Rank rank_of(Member member) const { return ranks_[member]; }
  bool contains(Rank rank) const { return included_[rank]; }
  uint64_t digest() const { return digest_; }
  // The host that each member started on, which is the same in every incarnation.
  std::vector<HostIndex> hosts(const Agent& agent) const;

  // Whether a member has failed, or this process has stopped. `check` then throws.
  bool has_lost_any(const Agent& agent) const {
    return agent.view().has_lost([this](Rank rank) { return contains(rank); });
  }
  void check(const Agent& agent) const {
    agent.view().check([this](Rank rank) { return contains(rank); });
  }

  const Tree& tree() const { return tree_; }
  std::span<const ButterflyStep> butterfly() const { return butterfly_; }
  // Whether the tree is flat, and this process stores straight into all the others' memory.
  bool allows_flat_rounds() const { return allows_flat_rounds_; }
  std::optional<Rank> parent() const;
  std::vector<Rank> children() const;
  std::vector<Rank> partners() const;  // in any kind of round

  // Throws unless `member` is a position in the group. `role` names the argument in the message.
  void require(Member member, const char* role) const;

 private:
  std::vector<Rank> ranks_;
  std::vector<bool> included_;  // by rank
  Member self_;
  uint64_t digest_;
  Tree tree_;
  std::vector<ButterflyStep> butterfly_;
  bool allows_flat_rounds_;
};

}  // namespace halyard
