// Tracks whether a group is usable or broken. It is usable while its members are the incarnations that last opened it
// together, and none of them has begun to recover it. The agent acknowledges a rank's failure once for the whole
// process, but each group stays broken until that group has been recovered.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "collective/incarnations.h"

namespace halyard {

class GroupState {
 public:
  // The group starts broken, and a replacement's stays so until it recovers.
  GroupState(Agent& agent, std::shared_ptr<const Members> members, uint64_t id)
      : agent_(agent), members_(std::move(members)), id_(id) {}

  const Members& members() const { return *members_; }
  const std::shared_ptr<const Members>& shared_members() const { return members_; }
  // The same at every member. It is also the topic of the epoch broadcasts that request a recovery.
  uint64_t id() const { return id_; }
  // Only for a group that is not open, or has been destroyed.
  void set_id(uint64_t id) { id_ = id; }

  // The group is also broken whenever its parent is. That may change only before `restore`.
  const GroupState* parent() const { return parent_; }
  void set_parent(const GroupState* parent);
  // Whether the parent's state has since passed to a later group with its id.
  bool has_outlived_parent() const {
    const GroupState* const above = parent_;
    return above && above->groups_served_ != parent_groups_served_;
  }
  void note_new_group() { ++groups_served_; }
  bool has_children() const { return children_ != 0; }

  // Why the group is broken, if it is. It costs two loads while the membership view has not changed.
  std::optional<Verdict> fault() const {
    return agent_.view().generation() == verified_at_ ? std::nullopt : find_fault();
  }
  void check() const {
    if (const std::optional<Verdict> verdict = fault()) throw_fault(*verdict);
  }
  void check_parent() const {
    if (const GroupState* const above = parent_) above->check();
  }
  // The check for one wait. It throws even if the group broke and was recovered while the waiting thread slept.
  auto abort_check() const {
    return [this, suspensions = suspensions_.load()] {
      check();
      if (suspensions_ != suspensions) throw_fault({agent_.self(), HALYARD_CAUSE_RECOVERING});
    };
  }

  // The incarnations that last opened the group. It is empty in a replacement that has not yet recovered the group.
  std::optional<Incarnations> incarnations() const;
  // The latest round of recovery that this process has finished or abandoned.
  uint64_t round() const;

  // A nonce that the members agreed on when they last opened the group. Ids and rounds can recur, and this does not.
  uint64_t opening() const { return opening_; }
  // How many groups with this id this process has destroyed since then. Those that it made alone share the opening.
  uint64_t destroyed_since_opening() const { return destroyed_since_opening_; }
  void note_destroyed() { ++destroyed_since_opening_; }

  // How many collective calls have succeeded here since then. Members differ by one at most.
  uint64_t completed_calls() const { return completed_calls_; }
  void note_completed_call() { ++completed_calls_; }
  // For the call after that many. It is the same at every member, and above 1.
  uint64_t name_of_call(uint64_t earlier) const { return (opening_ + earlier) << 2 | 2; }
  bool has_ended_with_a_loop() const { return finished_loop_ != 0 && calls_before_loop_end_ == completed_calls_; }

  // Breaks the group at every member, and returns the round in which they are to recover it.
  uint64_t request_recovery();
  // Breaks the group unless it is broken already. Without this, the other members would wait for this one for ever.
  void break_after_own_error() {
    if (!fault()) request_recovery();
  }
  // Marks the group as broken in this process, until `restore`.
  void suspend();
  void close_round(uint64_t round);
  void restore(const Incarnations& incarnations, uint64_t round, uint64_t opening);

  // Whether a recovery has found that the members' set-ups differ, and none has succeeded since.
  bool set_ups_differ() const { return set_ups_differ_; }
  void note_set_ups_differ() { set_ups_differ_ = true; }
  // Whether a recovery or a checkpoint loop has met that or another error, and no recovery has succeeded since.
  bool has_mismatch() const { return has_mismatch_; }
  void note_mismatch() { has_mismatch_ = true; }

  // A digest that identifies the latest checkpoint loop that this process has finished on the group, or 0 for none.
  uint32_t finished_loop() const { return finished_loop_; }
  void set_finished_loop(uint32_t loop) {
    finished_loop_ = loop;
    calls_before_loop_end_ = completed_calls_.load();
  }

  // Whether the state says no more than a new one would, apart from the fact that the group was made.
  bool is_plain() const;

 private:
  static constexpr uint64_t kNotVerified = UINT64_MAX;

  std::optional<Verdict> find_fault() const;
  [[noreturn]] void throw_fault(const Verdict& verdict) const;

  Agent& agent_;
  const std::shared_ptr<const Members> members_;
  std::atomic<uint64_t> id_;
  std::atomic<const GroupState*> parent_{nullptr};
  mutable std::atomic<size_t> children_{0};
  std::atomic<uint64_t> groups_served_{0};
  std::atomic<uint64_t> parent_groups_served_{0};

  // `verified_at_` is the generation of the membership view at which the group was last found usable. Both are
  // sequentially consistent: a Group::UseGuard counts itself and then checks, and a recovery suspends and then reads
  // the count, so at least one of the two sees the other.
  mutable std::atomic<uint64_t> verified_at_{kNotVerified};
  std::atomic<uint64_t> suspensions_{0};
  // How often the group has gone from broken to usable, by a recovery or because a new group has taken its id.
  std::atomic<uint64_t> repairs_{0};
  std::atomic<uint64_t> completed_calls_{0};
  std::atomic<uint64_t> calls_before_loop_end_{0};
  std::atomic<uint64_t> opening_{0};
  std::atomic<uint64_t> destroyed_since_opening_{0};
  std::atomic<bool> set_ups_differ_{false};
  std::atomic<bool> has_mismatch_{false};
  std::atomic<uint32_t> finished_loop_{0};

  mutable std::mutex mutex_;
  std::optional<Incarnations> incarnations_;
  uint64_t round_ = 0;
  uint64_t parent_repairs_ = 0;  // the parent's `repairs_` when this group was last opened
  bool suspended_ = false;
};

}  // namespace halyard
