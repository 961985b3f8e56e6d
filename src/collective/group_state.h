// Whether a group is usable or broken. It breaks when a member fails, when a member says so, when its parent breaks, or
// when a job with restarts has lost any rank. It is never mended.
#pragma once

#include <atomic>
#include <memory>

#include "collective/gossip.h"
#include "collective/members.h"

namespace halyard {

class GroupState {
 public:
  GroupState(Agent& agent, std::shared_ptr<const Members> members, uint64_t id,
             std::shared_ptr<const GroupState> parent)
      : agent_(agent), members_(std::move(members)), id_(id), parent_(std::move(parent)) {}

  // A nonce that the members agreed on when they made the group.
  uint64_t id() const { return id_; }

  // These cost two loads while the membership view has not changed.
  bool is_broken() const { return agent_.view().generation() != verified_at_ && find_fault(); }
  void check() const {
    if (is_broken()) [[unlikely]]
      throw_fault();
  }

  // These two end every call and exchange of the group at every member, even those that are under way. Without that,
  // the others would wait for this one for ever. The first gives HALYARD_PEER_FAILED, and the second HALYARD_MISMATCH.
  void break_after_own_error() const { break_for(kOwnError); }
  void break_for_mistake() const { break_for(kMistake); }

  // Tells the members that this one will never enter that round of collective calls.
  void refuse_round(uint64_t round) const;
  // Throws HALYARD_MISMATCH if some member will never enter it.
  void require_no_refusal(uint64_t round) const;

 private:
  enum Reason : uint64_t { kOwnError = 1, kMistake };

  bool find_fault() const;
  void throw_fault() const;
  void throw_own_fault() const;
  void break_for(Reason reason) const;

  Agent& agent_;
  const std::shared_ptr<const Members> members_;
  const uint64_t id_;
  const std::shared_ptr<const GroupState> parent_;
  const GossipTopic broken_{agent_, Gossip::kBroken, id_};
  const GossipTopic refused_{agent_, Gossip::kRefusedRound, id_};
  mutable std::atomic<uint64_t> verified_at_{0};  // a generation of the membership view at which the group was usable
};

}  // namespace halyard
