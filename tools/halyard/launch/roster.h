// What a launcher knows of the job's processes: each rank's latest card, and whether that process has failed.
#pragma once

#include <span>
#include <vector>

#include "base/card.h"
#include "base/error.h"
#include "base/handles.h"

namespace halyard {

class Roster {
 public:
  // A job that is just starting. Its id comes from the cards' random tokens, so every host works out the same one.
  explicit Roster(std::vector<Card> cards);
  Roster(JobId job, std::vector<Card> cards);

  JobId job() const { return job_; }
  std::span<const Card> cards() const { return cards_; }
  bool holds(Rank rank) const { return rank >= 0 && static_cast<size_t>(rank) < cards_.size(); }
  bool failed(Identity process) const { return process.incarnation < first_living_[process.rank]; }
  // It has failed, and no replacement has joined.
  bool vacant(Rank rank) const { return failed({rank, cards_[rank].incarnation}); }

  // Each returns whether that was news.
  bool note_joined(Rank rank, const Card& card);
  bool note_failed(Identity process);

  // The cards in a sealed file, one copy for all the ranks that are handed it.
  const Fd& table();

 private:
  JobId job_;
  std::vector<Card> cards_;
  std::vector<Incarnation> first_living_;
  Fd table_;
};

}  // namespace halyard
