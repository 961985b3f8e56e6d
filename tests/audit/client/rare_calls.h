// The calls that a halo exchange seldom makes. With the variant of that name, a member runs them once in each phase.
#pragma once

#include <deque>

#include "large_put.h"
#include "late_allocation.h"

namespace audit {

class RareCalls {
 public:
  RareCalls(const Team& team, Recorder& recorder);

  // All members give the same key, and pass a barrier between `run` and `settle`, and another after it.
  void run(uint64_t key);
  void settle(uint64_t key);
  void after_a_failure() { large_put_.verify(); }

 private:
  void fetch(uint64_t key);
  void fetch_strided(uint64_t key);
  void time_out(uint64_t key);
  int someone(uint64_t key) const { return team_.ranks[key % team_.size()]; }

  const Team& team_;
  Recorder& recorder_;
  LargePut large_put_;
  LateAllocation late_allocation_;
  std::deque<Bytes> replies_;  // wiped once they have been read, and kept to see that they stay so
  std::array<uint64_t, 24> fetched_{};
};

}  // namespace audit
