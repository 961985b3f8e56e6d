#include "launcher/roster.h"

#include <fcntl.h>
#include <unistd.h>

#include "bootstrap/bootstrap.h"

namespace halyard::launcher {

Roster::Roster(std::vector<Card> cards) : Roster(0, std::move(cards)) { job_ = job_id_of(cards_); }

Roster::Roster(JobId job, std::vector<Card> cards)
    : job_(job), cards_(std::move(cards)), vacant_since_(cards_.size(), kNever) {
  for (const Card& card : cards_) first_living_.push_back(card.incarnation);
}

bool Roster::note_joined(Rank rank, const Card& card) {
  Card& known = cards_[rank];
  // Of two claimants to one incarnation, the one that is heard of last has won.
  if (card.incarnation < known.incarnation || (card.incarnation == known.incarnation && card.token == known.token))
    return false;
  const HostIndex host = known.host;
  known = card;
  known.host = host;
  first_living_[rank] = std::max(first_living_[rank], card.incarnation);
  if (!failed({rank, card.incarnation})) vacancies_.erase({std::exchange(vacant_since_[rank], kNever), rank});
  claimants_.erase(rank);
  table_ = {};
  return true;
}

void Roster::note_failed(Identity process, Time time) {
  if (failed(process)) return;
  first_living_[process.rank] = process.incarnation + 1;
  if (!vacant(process.rank)) vacancies_.insert({vacant_since_[process.rank] = time, process.rank});
}

void Roster::note_claimant(Rank rank, const Card& card) {
  claimants_[rank] = card;
  claimants_[rank].incarnation = cards_[rank].incarnation;
  table_ = {};
}

std::optional<Roster::Vacancy> Roster::oldest_vacancy() const {
  if (vacancies_.empty()) return std::nullopt;
  return *vacancies_.begin();
}

const Fd& Roster::table() {
  if (table_) return table_;
  std::vector<Card> cards = cards_;
  for (const auto& [rank, card] : claimants_) cards[rank] = card;
  const ByteView bytes = std::as_bytes(std::span(cards));
  Fd file = make_memory_file("halyard-cards", bytes.size());
  if (write(file.get(), bytes.data(), bytes.size()) != static_cast<ssize_t>(bytes.size()))
    fail_errno("write the table of ranks");
  // The plain write seal would also forbid read-only shared mappings before Linux 6.7.
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  return table_ = std::move(file);
}

}  // namespace halyard::launcher
