// Follows the kept arrays that take turns in a grid's field, from a loop's first step for as long as they keep time.
//
// A program that swaps its own variables has them as its set-up left them only once in each *period*. A save between
// is *out of turn*: that program would go on from it with the arrays of its first step.
#pragma once

#include <atomic>

#include "checkpoint/session/thresholds.h"
#include "checkpoint/state/kept_memory.h"
#include "halo/exchange_watch.h"

namespace halyard::checkpoint {

// A bit for the array that the field is bound to, or 0 if that is not among `kept`.
uint64_t bits_of_array(std::span<const ByteView> kept, const Field& field);
// A *tally* says how often a step has exchanged each kept array, in any order. It is the sum of one term for each time.
uint64_t term_of_tally(uint64_t bits);
// Whether there were as many exchanges, but not of the same arrays. To exchange merely more or fewer is no turn.
bool have_traded_places(uint64_t tally, uint64_t other_tally);

class Rotation {
 public:
  // Before the first step.
  void start(const KeptMemory& memory);
  void stop();
  void end_step();

  // It is 0 if none is known.
  size_t period() const { return period_; }
  // At the mean pace so far.
  Duration longest_wait_for_turn() const;
  // Names what the first step exchanged, if the next is to exchange something else. Otherwise it is 0. It is even.
  uint64_t wrong_turn() const;
  // Whether the present step has exchanged what such a number names.
  bool has_exchanged(uint64_t turn) const;

 private:
  static constexpr size_t kFields = 8;  // further ones share their tallies
  using Step = std::array<uint64_t, kFields>;

  bool keeps_time(const Step& step);

  std::array<std::atomic<uint64_t>, kFields> present_{};  // any thread may exchange
  std::array<Step, kMostTimeLevels> first_steps_{};
  uint64_t steps_ = 0;
  size_t field_ = 0;  // the first that has changed its array
  size_t period_ = 0;
  Time began_{};
  std::optional<ExchangeWatch> watch_;
};

}  // namespace halyard::checkpoint
