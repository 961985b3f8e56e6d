// Works out which ranks a wait is blocked on, from the ranks that it named and from what the others have recorded.
#pragma once

#include "inspect/diagnosis.h"

namespace halyard::inspect {

class Attribution {
 public:
  explicit Attribution(const Survey& survey);

  Dependence of(Rank waiter, const SeenWait& wait) const;

 private:
  struct Writer {
    uint64_t word;
    Rank rank;
    uint32_t count;
  };

  bool is_halted(Rank rank) const { return !survey_.ranks[rank] || survey_.ranks[rank]->halted(); }
  std::vector<Rank> halted_among(std::span<const Rank> ranks) const;
  std::vector<Rank> unanswered_among(std::span<const Rank> ranks, Rank waiter) const;
  Dependence by_progress_counter(Rank waiter, const SeenWait& wait) const;
  Dependence by_recent_writers(Rank waiter, const SeenWait& wait) const;

  const Survey& survey_;
  std::vector<std::vector<Writer>> writers_;          // by the rank that they wrote to
  std::vector<std::vector<Rank>> awaiting_ack_from_;  // by rank: those that it owes an acknowledgement
};

}  // namespace halyard::inspect
