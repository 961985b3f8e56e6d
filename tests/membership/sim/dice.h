#pragma once

#include <numeric>
#include <random>
#include <vector>

#include "base/time.h"

namespace halyard::sim {

// All of a run's randomness. It avoids the standard distributions, which differ between libraries, so a seed replays
// anywhere.
class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  uint64_t word() { return engine_(); }
  int between(int least, int most) { return least + static_cast<int>(word() % (most - least + 1)); }
  Duration between(Duration least, Duration most) { return least + Duration(word() % ((most - least).count() + 1)); }
  Duration up_to(Duration most) { return most == Duration::zero() ? most : between(Duration::zero(), most); }
  bool chance(double odds) { return odds > 0 && static_cast<double>(word() >> 11) < odds * 0x1p53; }

  template <typename T>
  T one_of(const std::vector<T>& choices) {
    return choices[word() % choices.size()];
  }
  // `count` different numbers below `limit`.
  std::vector<int> some(int count, int limit) {
    std::vector<int> all(limit);
    std::iota(all.begin(), all.end(), 0);
    for (int index = 0; index < count; ++index) std::swap(all[index], all[between(index, limit - 1)]);
    all.resize(count);
    return all;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace halyard::sim
