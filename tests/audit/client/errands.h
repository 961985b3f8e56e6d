// The calls that a halo exchange seldom makes. With the habit of that name, a member runs them once in each chapter.
#pragma once

#include <deque>

#include "freight.h"
#include "lodging.h"

namespace audit {

class Errands {
 public:
  Errands(const Team& team, Ledger& ledger);

  // All members give the same key, and pass a barrier between `run` and `settle`, and another after it.
  void run(uint64_t key);
  void settle(uint64_t key);
  // Each only once the side context has had a quiet, whatever that returned.
  void before_recovery() { lodging_.vacate(); }
  void after_recovery();

 private:
  void fetch(uint64_t key);
  void fetch_strided(uint64_t key);
  void time_out(uint64_t key);
  int someone(uint64_t key) const { return team_.ranks[key % team_.size()]; }

  const Team& team_;
  Ledger& ledger_;
  Freight freight_;
  Lodging lodging_;
  std::deque<Bytes> replies_;  // wiped once they have been read, and kept to see that they stay so
  std::array<uint64_t, 24> fetched_{};
};

}  // namespace audit
