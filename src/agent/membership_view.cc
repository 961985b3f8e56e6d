#include "agent/membership_view.h"

#include <algorithm>

#include "path/socket_address.h"

namespace halyard {

bool MembershipView::is_current(Identity process) const {
  const std::lock_guard guard(lock_);
  return is_rank(process.rank) && process.incarnation == 0 && !stopped_ && !failed_.contains(process.rank);
}

std::vector<Verdict> MembershipView::verdicts() const {
  const std::lock_guard guard(lock_);
  return verdicts_;
}

std::optional<Verdict> MembershipView::own_eviction() const {
  const std::lock_guard guard(lock_);
  if (stopped_ && stopped_->status() != HALYARD_PEER_FAILED) throw Error(*stopped_);
  return stopped_ ? std::optional(stopped_->verdict()) : std::nullopt;
}

std::optional<EpochBroadcast> MembershipView::latest_epoch(uint64_t topic) const {
  const std::lock_guard guard(lock_);
  const auto found = epochs_.find(topic);
  return found == epochs_.end() ? std::nullopt : std::optional(found->second);
}

bool MembershipView::has_lost(FunctionRef<bool(Rank)> chosen) const {
  const std::lock_guard guard(lock_);
  return stopped_ || std::ranges::any_of(failed_, chosen);
}

void MembershipView::check(FunctionRef<bool(Rank)> chosen) const {
  if (generation() == 0) return;
  const std::lock_guard guard(lock_);
  if (stopped_ && !(first_cause_stands_ && chosen(verdicts_.front().process.rank))) throw Error(*stopped_);
  for (const Verdict& verdict : verdicts_)
    if (chosen(verdict.process.rank)) throw error_with_cause(verdict);
}

Error MembershipView::error_with_cause(const Verdict& verdict) const {
  const Verdict& first = verdicts_.front();
  const bool may_follow_from_it = verdict.cause == HALYARD_CAUSE_EXITED && first.process != verdict.process &&
                                  first.cause != HALYARD_CAUSE_LEFT && first.cause != HALYARD_CAUSE_UNCONFIRMED;
  if (!may_follow_from_it) return error_for(verdict);
  return {verdict, fmt::format("{}; before that, rank {} {}", error_for(verdict).what(), first.process.rank,
                               describe(first.cause))};
}

Error MembershipView::error_for(const Verdict& verdict) const {
  Error plain(verdict);
  if (!is_rank(verdict.process.rank) || endpoint(verdict.process.rank).stream_port == 0) return plain;
  const Endpoint& at = endpoint(verdict.process.rank);
  const std::string pid = at.pid == 0 ? "" : fmt::format("pid {} ", at.pid);
  return {verdict, fmt::format("{} [{}on host {}, {}]", plain.what(), pid, at.host, address_text(at.addresses[0]))};
}

void MembershipView::record(const Verdict& verdict) {
  const std::lock_guard guard(lock_);
  if (verdicts_.empty()) first_verdict_at_ = now();
  verdicts_.push_back(verdict);
  failed_.insert(verdict.process.rank);
  ++generation_;
}

void MembershipView::confirm(const Verdict& verdict) {
  const std::lock_guard guard(lock_);
  std::ranges::replace(verdicts_, Verdict{verdict.process, HALYARD_CAUSE_UNCONFIRMED}, verdict);
}

void MembershipView::record(const EpochBroadcast& broadcast) {
  const std::lock_guard guard(lock_);
  EpochBroadcast& known = epochs_.try_emplace(broadcast.topic, broadcast).first->second;
  if (broadcast.round > known.round) known = broadcast;
  ++generation_;
}

void MembershipView::keep_cause_from_before(Time limit) {
  const std::lock_guard guard(lock_);
  first_cause_stands_ = !stopped_ && first_verdict_at_ < limit && verdicts_.front().cause != HALYARD_CAUSE_UNCONFIRMED;
}

void MembershipView::stop(const Error& reason) {
  const std::lock_guard guard(lock_);
  if (!stopped_) stopped_ = reason;
  ++generation_;
}

}  // namespace halyard
