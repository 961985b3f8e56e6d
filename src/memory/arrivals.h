// The word that a halo's strips of one step signal. From its low bits to its high, it holds a mark for each of the
// first edges whose strip has come, a count of the strips, and a count of neighbours' notices of departure.
#pragma once

#include "base/bytes.h"
#include "memory/words.h"

namespace halyard {

class alignas(kCacheLine) Arrivals {
  static constexpr size_t kMarkedEdges = 26;  // all of a grid's
  static constexpr uint64_t kStrip = uint64_t{1} << kMarkedEdges;

 public:
  static constexpr uint64_t kDeparture = uint64_t{1} << 46;
  static constexpr size_t kMostEdges = kDeparture / kStrip - 1;

  // What a strip adds that comes by this edge of the receiver's.
  static uint64_t signal_for(size_t edge) { return kStrip + (edge < kMarkedEdges ? uint64_t{1} << edge : 0); }
  static size_t strips_in(uint64_t value) { return value % kDeparture / kStrip; }
  static size_t departures_in(uint64_t value) { return value / kDeparture; }

  // It holds once so many strips have come, or more notices than `departures`.
  halyard_condition awaiting(size_t strips, size_t departures) const {
    return {&word_, departures * kDeparture + strips * kStrip, HALYARD_GE, HALYARD_WORD_U64};
  }
  bool has_any_strip() const { return strips_in(peek_word(&word_, HALYARD_WORD_U64)) != 0; }
  // Bit n is edge n's. The load acquires those strips, as a wait does.
  uint32_t marks() const { return load_word(&word_, HALYARD_WORD_U64) % kStrip; }
  // Once all the strips have come. No more can until the owner has started another step, but a notice can.
  void forget_strips() { std::atomic_ref(word_).fetch_and(-kDeparture); }

 private:
  uint64_t word_;
};

}  // namespace halyard
