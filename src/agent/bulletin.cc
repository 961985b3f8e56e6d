#include "agent/bulletin.h"

#include <algorithm>

namespace halyard {

Card Bulletin::card(Rank rank) const {
  if (news() == 0) return first_cards_[rank];
  const std::lock_guard guard(lock_);
  const auto changed = changes_.find(rank);
  return changed == changes_.end() ? first_cards_[rank] : changed->second.card;
}

Standing Bulletin::standing(Rank rank) const {
  const std::lock_guard guard(lock_);
  return standing_locked(rank);
}

Standing Bulletin::standing_locked(Rank rank) const {
  const auto changed = changes_.find(rank);
  if (changed == changes_.end()) return {first_cards_[rank].incarnation};
  const auto& [card, latest, failed_at, unforgiven] = changed->second;
  if (!latest) return {card.incarnation};
  return {std::max(card.incarnation, latest->process.incarnation), card.incarnation > latest->process.incarnation,
          unforgiven ? latest : std::nullopt};
}

bool Bulletin::is_current(Identity process) const {
  if (process.rank < 0 || static_cast<size_t>(process.rank) >= first_cards_.size()) return false;
  const std::lock_guard guard(lock_);
  const Standing known = standing_locked(process.rank);
  return !stopped_ && known.alive && known.incarnation == process.incarnation;
}

std::vector<Verdict> Bulletin::verdicts() const {
  const std::lock_guard guard(lock_);
  return verdicts_;
}

std::optional<Verdict> Bulletin::out() const {
  const std::lock_guard guard(lock_);
  if (stopped_ && stopped_->status() != HALYARD_PEER_FAILED) throw Error(*stopped_);
  return stopped_ ? std::optional(stopped_->verdict()) : std::nullopt;
}

std::optional<Notice> Bulletin::notice(uint64_t topic) const {
  const std::lock_guard guard(lock_);
  const auto found = notices_.find(topic);
  return found == notices_.end() ? std::nullopt : std::optional(found->second);
}

void Bulletin::check(FunctionRef<bool(Rank)> chosen) const {
  if (news() == 0) return;
  const std::lock_guard guard(lock_);
  if (stopped_) throw Error(*stopped_);
  for (const Verdict& verdict : unforgiven_)
    if (chosen(verdict.process.rank)) throw Error(verdict);
}

void Bulletin::check_since(uint64_t news, FunctionRef<bool(Rank)> chosen) const {
  if (news_ == news) return;
  const std::lock_guard guard(lock_);
  for (const auto& [rank, change] : changes_)
    if (change.latest && change.failed_at > news && chosen(rank)) throw Error(*change.latest);
}

void Bulletin::check(Identity process) const {
  if (is_current(process)) return;
  const std::lock_guard guard(lock_);
  if (stopped_) throw Error(*stopped_);
  for (const Verdict& verdict : verdicts_)
    if (verdict.process.rank == process.rank && verdict.process >= process) throw Error(verdict);
  throw Error(Verdict{process, HALYARD_CAUSE_NONE});
}

void Bulletin::record(const Verdict& verdict) {
  const std::lock_guard guard(lock_);
  auto& [card, latest, failed_at, unforgiven] = change(verdict.process.rank);
  verdicts_.push_back(verdict);
  if (!latest || latest->process < verdict.process) {
    latest = verdict;
    failed_at = news_ + 1;
    unforgiven = true;
    unforgiven_.push_back(verdict);
  }
  ++news_;
}

void Bulletin::record(Rank rank, const Card& replacement) {
  const std::lock_guard guard(lock_);
  change(rank).card = replacement;
  ++news_;
}

void Bulletin::record(const Notice& notice) {
  const std::lock_guard guard(lock_);
  Notice& known = notices_.try_emplace(notice.topic, notice).first->second;
  if (notice.round > known.round) known = notice;
  ++news_;
}

void Bulletin::stop(const Error& reason) {
  const std::lock_guard guard(lock_);
  if (!stopped_) stopped_ = reason;
  ++news_;
}

bool Bulletin::forgive(Identity replacement) {
  const std::lock_guard guard(lock_);
  const Standing known = standing_locked(replacement.rank);
  if (stopped_ || !known.alive || known.incarnation != replacement.incarnation) return false;
  std::erase_if(unforgiven_, [&](const Verdict& verdict) { return verdict.process.rank == replacement.rank; });
  change(replacement.rank).unforgiven = false;
  return true;
}

Bulletin::Change& Bulletin::change(Rank rank) {
  return changes_.try_emplace(rank, Change{first_cards_[rank]}).first->second;
}

}  // namespace halyard
