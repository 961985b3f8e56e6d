// Whether a group is sound: its members are the processes that last met, and none of them has begun to recover it.
// The agent forgives a rank once for the whole process, but each group stays broken until it has itself recovered.
#pragma once

#include <atomic>
#include <mutex>

#include "collective/incarnations.h"

namespace halyard {

class GroupState {
 public:
  // It starts broken, as a group that a replacement makes alone does. Whatever breaks `parent` breaks it too.
  GroupState(Agent& agent, const Members& members, uint64_t id, const GroupState* parent)
      : agent_(agent), members_(members), id_(id), parent_(parent) {}

  const Members& members() const { return members_; }
  // The same at every member. It is also the topic of the notices that call them to recover.
  uint64_t id() const { return id_; }

  // What has broken the group. It costs two loads while there is no news.
  std::optional<Verdict> fault() const {
    return agent_.view().generation() == verified_at_ ? std::nullopt : find_fault();
  }
  void check() const {
    if (const std::optional<Verdict> verdict = fault()) throw_fault(*verdict);
  }
  void check_parent() const {
    if (parent_) parent_->check();
  }
  // For one wait. It throws even if a whole recovery has come and gone while the waiter slept.
  auto abort_check() const {
    return [this, suspensions = suspensions_.load()] {
      check();
      if (suspensions_ != suspensions) throw_fault({agent_.self(), HALYARD_CAUSE_RECOVERING});
    };
  }

  // Who last met. There is nothing in a replacement that has not yet recovered the group.
  std::optional<Incarnations> incarnations() const;
  // The latest round of recovery that is over for this process.
  uint64_t round() const;

  // Breaks the group at every member, and returns the round in which they are to recover it.
  uint64_t request_recovery();
  // Keeps it broken here until `restore`.
  void suspend();
  void close_round(uint64_t round);
  void restore(const Incarnations& incarnations, uint64_t round);

 private:
  static constexpr uint64_t kNotVerified = UINT64_MAX;

  std::optional<Verdict> find_fault() const;
  [[noreturn]] void throw_fault(const Verdict& verdict) const;

  Agent& agent_;
  const Members& members_;
  const uint64_t id_;
  const GroupState* const parent_;

  // Sequentially consistent, so that a call which Group::Use has counted either sees a suspension or is seen by it.
  mutable std::atomic<uint64_t> verified_at_{kNotVerified};  // the agent's news when all was last well
  std::atomic<uint64_t> suspensions_{0};

  mutable std::mutex mutex_;
  std::optional<Incarnations> incarnations_;
  uint64_t round_ = 0;
  uint64_t parent_round_ = 0;  // when this group last met
  bool suspended_ = false;
};

}  // namespace halyard
