#include "agent/membership_view.h"

#include <algorithm>
#include <utility>

#include "path/socket_address.h"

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
    if (chosen(verdict.process.rank)) throw error_for_locked(verdict);
}

void MembershipView::check_since(uint64_t generation, FunctionRef<bool(Rank)> chosen) const {
  if (generation_ == generation) return;
  const std::lock_guard guard(lock_);
  for (const auto& [rank, change] : changes_)
    if (change.latest && change.failed_at > generation && chosen(rank)) throw error_for_locked(*change.latest);
}

void MembershipView::check(Identity process) const {
  if (is_current(process)) return;
  const std::lock_guard guard(lock_);
  if (stopped_) throw Error(*stopped_);
  for (const Verdict& verdict : verdicts_)
    if (verdict.process.rank == process.rank && verdict.process >= process) throw error_for_locked(verdict);
  throw error_for_locked({process, HALYARD_CAUSE_NONE});
}

Error MembershipView::error_for(const Verdict& verdict) const {
  const std::lock_guard guard(lock_);
  return error_for_locked(verdict);
}

Error MembershipView::error_for_locked(const Verdict& verdict) const {
  const auto [rank, incarnation] = verdict.process;
  Error plain(verdict);
  if (rank < 0 || static_cast<size_t>(rank) >= first_endpoints_.size()) return plain;
  const Endpoint* endpoint = changes_.contains(rank) ? &changes_.at(rank).endpoint : &first_endpoints_[rank];
  if (endpoint->incarnation != incarnation && replaced_.contains(verdict.process))
    endpoint = &replaced_.at(verdict.process);
  if (endpoint->incarnation != incarnation || endpoint->pid == 0) return plain;
  return {verdict, fmt::format("{} [pid {} on host {}, {}]", plain.what(), endpoint->pid, endpoint->host,
                               address_text(endpoint->addresses[0]))};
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

void MembershipView::confirm(const Verdict& verdict) {
  const std::lock_guard guard(lock_);
  const Verdict unconfirmed{verdict.process, HALYARD_CAUSE_UNCONFIRMED};
  std::ranges::replace(verdicts_, unconfirmed, verdict);
  std::ranges::replace(unacknowledged_, unconfirmed, verdict);
  if (const auto found = changes_.find(verdict.process.rank);
      found != changes_.end() && found->second.latest == unconfirmed)
    found->second.latest = verdict;
}

void MembershipView::record(Rank rank, const Endpoint& replacement) {
  const std::lock_guard guard(lock_);
  const Endpoint old = std::exchange(change(rank).endpoint, replacement);
  replaced_.emplace(Identity{rank, old.incarnation}, old);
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
