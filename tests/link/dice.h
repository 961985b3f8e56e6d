#pragma once

#include <cstdint>
#include <initializer_list>

#include "base/split_mix.h"
#include "base/time.h"

namespace halyard::sim {

// The seeded source of all a simulation's random choices.
class Dice {
 public:
  explicit Dice(uint64_t seed) : state_(seed) {}

  uint64_t word() { return split_mix(state_); }
  uint64_t below(uint64_t end) { return word() % end; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  bool chance(double probability) { return static_cast<double>(word() >> 11) * 0x1p-53 < probability; }
  Duration up_to(Duration most) { return Duration(between(0, most.count())); }

  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace halyard::sim
