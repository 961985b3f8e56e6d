#include "collective/group_state.h"

namespace halyard {

std::optional<Incarnations> GroupState::incarnations() const {
  const std::lock_guard lock(mutex_);
  return incarnations_;
}

void GroupState::set_parent(const GroupState* parent) {
  if (parent) ++parent->children_;
  parent_groups_served_ = parent ? parent->groups_served_.load() : 0;
  if (const GroupState* const former = parent_.exchange(parent)) --former->children_;
}

bool GroupState::is_plain() const {
  if (round() != 0 || finished_loop_ != 0 || has_mismatch_) return false;
  try {
    return !fault();
  } catch (const Error&) {
    return false;  // this process has stopped
  }
}

uint64_t GroupState::round() const {
  const std::lock_guard lock(mutex_);
  return round_;
}

uint64_t GroupState::request_recovery() {
  const uint64_t next = round() + 1;
  if (const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(id_);
      broadcast && broadcast->round >= next)
    return broadcast->round;
  agent_.fencing().broadcast_epoch(id_, next);
  return next;
}

void GroupState::suspend() {
  const std::lock_guard lock(mutex_);
  suspended_ = true;
  verified_at_ = kNotVerified;
  ++suspensions_;
}

void GroupState::close_round(uint64_t round) {
  const std::lock_guard lock(mutex_);
  HALYARD_SLOW_ASSERT(round >= round_);  // message tags of a finished round must never be used again
  round_ = round;
}

void GroupState::restore(const Incarnations& incarnations, uint64_t round, uint64_t opening) {
  if (fault()) ++repairs_;  // first, so that a child never looks usable in between
  const std::lock_guard lock(mutex_);
  HALYARD_ASSERT(incarnations.identity(agent_.self().rank) == agent_.self());
  incarnations_ = incarnations;
  if (opening_.exchange(opening) != opening) {
    destroyed_since_opening_ = completed_calls_ = 0;
    calls_before_loop_end_ = UINT64_MAX;
  }
  round_ = round;
  if (const GroupState* const above = parent_) parent_repairs_ = above->repairs_;
  suspended_ = false;
  set_ups_differ_ = false;
  has_mismatch_ = false;
  verified_at_ = kNotVerified;  // so that the next check examines the group again
}

std::optional<Verdict> GroupState::find_fault() const {
  const std::lock_guard lock(mutex_);
  const uint64_t generation =
      agent_.view().generation();  // read first, so that a change during this check is seen by the next
  const Verdict own_recovery{agent_.self(), HALYARD_CAUSE_RECOVERING};
  if (!incarnations_) return agent_.view().own_eviction().value_or(own_recovery);
  if (const std::optional<Verdict> failure = incarnations_->failure(agent_, *members_)) return failure;
  if (const std::optional<EpochBroadcast> broadcast = agent_.view().latest_epoch(id_);
      broadcast && broadcast->round > round_)
    return Verdict{broadcast->author, HALYARD_CAUSE_RECOVERING};
  const GroupState* const above = parent_;
  if (const std::optional<Verdict> fault = above ? above->fault() : std::nullopt) return fault;
  if (suspended_ || (above && above->repairs_ != parent_repairs_)) return own_recovery;
  verified_at_ = generation;
  return std::nullopt;
}

void GroupState::throw_fault(const Verdict& verdict) const {
  agent_.view().check_not_evicted();
  if (verdict != Verdict{agent_.self(), HALYARD_CAUSE_RECOVERING}) throw agent_.view().error_for(verdict);
  throw Error(verdict, incarnations()
                           ? "the group cannot be used until halyard_recover has succeeded on it"
                           : "a replacement cannot use a group until it has recovered it; move collective calls and "
                             "exchanges from the set-up into the checkpoint loop, or after halyard_recover");
}

}  // namespace halyard
