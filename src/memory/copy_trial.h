// Finds out whether puts to one local peer are quicker with non-temporal stores, although they fit in the cache. They
// are if the peer reads them all into a distant cache, since taking each line back from there costs more than writing
// it to memory. Nothing tells the library that, so now and then it times both kinds of store.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/bytes.h"
#include "base/time.h"
#include "memory/thresholds.h"

namespace halyard {

// Threads that race can spoil a trial, which costs only speed.
class CopyTrial {
 public:
  // Calls `copy(nontemporal)` once. `clock()` gives the time.
  template <typename Copy, typename Clock>
  void run(size_t bytes, const Copy& copy, const Clock& clock) {
    if (bytes < thresholds::kLeastTimedCopyBytes) return copy(false);
    const unsigned index = index_.load(kRelaxed);
    index_.store((index + 1) % thresholds::kCopyTrialPeriod, kRelaxed);
    const bool trying_nontemporal = index >= thresholds::kCopiesPerTrial;
    if (index >= 2 * thresholds::kCopiesPerTrial || (trying_nontemporal && cost(false) < thresholds::kQuickCopyPerKiB))
      return copy(nontemporal_wins());

    // A method's first copies pay for what the other left in the caches, and any copy may be interrupted. So its cost
    // is the least of the later ones.
    const Time began = clock();
    copy(trying_nontemporal);
    const Duration each = (clock() - began) * kKiB / bytes;
    costs_[trying_nontemporal].store(index % thresholds::kCopiesPerTrial <= thresholds::kCopiesPerTrial / 2
                                         ? each
                                         : std::min(each, cost(trying_nontemporal)),
                                     kRelaxed);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;

  Duration cost(bool nontemporal) const { return costs_[nontemporal].load(kRelaxed); }
  // They must win by a third, since the reader then has to fetch the data from memory.
  bool nontemporal_wins() const {
    return cost(false) >= thresholds::kQuickCopyPerKiB && cost(true) * 3 < cost(false) * 2;
  }

  std::atomic<unsigned> index_{0};
  std::array<std::atomic<Duration>, 2> costs_{};  // for a KiB, in the latest trial of each method
};

}  // namespace halyard
