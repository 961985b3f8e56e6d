#include "agent/membership_view.h"

#include <algorithm>

namespace halyard {

Endpoint MembershipView::endpoint(Rank rank) const {
  if (generation() == 0) return first_endpoints_[rank];
  const std::lock_guard guard(lock_);
  const auto changed = changes_.find(rank);
  return changed == changes_.end() ? first_endpoints_[rank] : changed->second.endpoint;
}

PeerStatus MembershipView::peer_status(Rank rank) const {
  const std::lock_guard guard(lock_);
  return peer_status_locked(rank);
}

PeerStatus MembershipView::peer_status_locked(Rank rank) const {
  const auto changed = changes_.find(rank);
  if (changed == changes_.end()) return {first_endpoints_[rank].incarnation};
  const auto& [endpoint, latest, failed_at, unacknowledged] = changed->second;
  if (!latest) return {endpoint.incarnation};
  return {std::max(endpoint.incarnation, latest->process.incarnation),
          endpoint.incarnation > latest->process.incarnation, unacknowledged ? latest : std::nullopt};
}

bool MembershipView::is_current(Identity process) const {
  if (process.rank < 0 || static_cast<size_t>(process.rank) >= first_endpoints_.size()) return false;
  const std::lock_guard guard(lock_);
  const PeerStatus known = peer_status_locked(process.rank);
  return !stopped_ && known.alive && known.incarnation == process.incarnation;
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

void MembershipView::check(FunctionRef<bool(Rank)> chosen) const {
  if (generation() == 0) return;
  const std::lock_guard guard(lock_);
  if (stopped_) throw Error(*stopped_);
  for (const Verdict& verdict : unacknowledged_)
    if (chosen(verdict.process.rank)) throw Error(verdict);
}

void MembershipView::check_since(uint64_t generation, FunctionRef<bool(Rank)> chosen) const {
  if (generation_ == generation) return;
  const std::lock_guard guard(lock_);
  for (const auto& [rank, change] : changes_)
    if (change.latest && change.failed_at > generation && chosen(rank)) throw Error(*change.latest);
}

void MembershipView::check(Identity process) const {
  if (is_current(process)) return;
  const std::lock_guard guard(lock_);
  if (stopped_) throw Error(*stopped_);
  for (const Verdict& verdict : verdicts_)
    if (verdict.process.rank == process.rank && verdict.process >= process) throw Error(verdict);
  throw Error(Verdict{process, HALYARD_CAUSE_NONE});
}

void MembershipView::record(const Verdict& verdict) {
  const std::lock_guard guard(lock_);
  auto& [endpoint, latest, failed_at, unacknowledged] = change(verdict.process.rank);
  verdicts_.push_back(verdict);
  if (!latest || latest->process < verdict.process) {
    latest = verdict;
    failed_at = generation_ + 1;
    unacknowledged = true;
    unacknowledged_.push_back(verdict);
  }
  ++generation_;
}

void MembershipView::record(Rank rank, const Endpoint& replacement) {
  const std::lock_guard guard(lock_);
  change(rank).endpoint = replacement;
  ++generation_;
}

void MembershipView::record(const EpochBroadcast& broadcast) {
  const std::lock_guard guard(lock_);
  EpochBroadcast& known = epochs_.try_emplace(broadcast.topic, broadcast).first->second;
  if (broadcast.round > known.round) known = broadcast;
  ++generation_;
}

void MembershipView::stop(const Error& reason) {
  const std::lock_guard guard(lock_);
  if (!stopped_) stopped_ = reason;
  ++generation_;
}

bool MembershipView::acknowledge_failure(Identity replacement) {
  const std::lock_guard guard(lock_);
  const PeerStatus known = peer_status_locked(replacement.rank);
  if (stopped_ || !known.alive || known.incarnation != replacement.incarnation) return false;
  std::erase_if(unacknowledged_, [&](const Verdict& verdict) { return verdict.process.rank == replacement.rank; });
  change(replacement.rank).unacknowledged = false;
  return true;
}

MembershipView::Change& MembershipView::change(Rank rank) {
  return changes_.try_emplace(rank, Change{first_endpoints_[rank]}).first->second;
}

}  // namespace halyard
