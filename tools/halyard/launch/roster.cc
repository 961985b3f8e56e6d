#include "launch/roster.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

namespace halyard {

Roster::Roster(std::vector<Card> cards) : Roster(0, std::move(cards)) {
  job_ = XXH3_64bits(cards_.data(), cards_.size() * sizeof(Card));
}

Roster::Roster(JobId job, std::vector<Card> cards) : job_(job), cards_(std::move(cards)) {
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
  table_ = {};
  return true;
}

bool Roster::note_failed(Identity process) {
  if (failed(process)) return false;
  first_living_[process.rank] = process.incarnation + 1;
  return true;
}

const Fd& Roster::table() {
  if (table_) return table_;
  const ByteView bytes = std::as_bytes(cards());
  Fd file = make_memory_file("halyard-cards", bytes.size());
  if (write(file.get(), bytes.data(), bytes.size()) != static_cast<ssize_t>(bytes.size()))
    fail_errno("write the table of ranks");
  // The plain write seal would also forbid read-only shared mappings before Linux 6.7.
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  return table_ = std::move(file);
}

}  // namespace halyard
