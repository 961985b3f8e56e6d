// One batch of puts, drawn from the seed. Its sender and its receiver draw the same one, so no header travels with it.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/split_mix.h"
#include "check/record.h"

namespace halyard::check {

// Unlike the standard distributions, it draws the same on every machine.
class Random {
 public:
  Random(std::initializer_list<uint64_t> seeds) {
    for (const uint64_t seed : seeds) state_ = next() ^ seed;
  }

  uint64_t next() { return split_mix(state_); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  double fraction() { return static_cast<double>(next() >> 11) / (1ULL << 53); }

 private:
  uint64_t state_ = 0;
};

struct Piece {
  enum class Form { kBlocking, kNonBlocking, kStrided };

  size_t offset = 0;
  size_t bytes = 0;
  Form form = Form::kBlocking;
  uint64_t signal = 0;  // never zero
};

struct Batch {
  static constexpr size_t kMaxPieces = 64;
  static constexpr size_t kMaxRelayedBytes = 256 * kKiB;

  struct Name {
    uint64_t epoch;
    int sender;
    int receiver;
    uint64_t number;
  };

  Batch(uint64_t seed, const Name& name, size_t most_bytes);

  // The entry that both ends start from.
  Entry entry(Entry::Kind kind) const;
  size_t bytes() const { return pieces.back().offset + pieces.back().bytes; }

  // `area` is where the whole batch lies.
  void fill(std::byte* area) const;
  size_t count_wrong(const std::byte* area, const Piece& piece) const;
  static uint64_t digest(const std::byte* area, const Piece& piece);

  Name name;
  uint64_t key;
  Ordering ordering;
  std::vector<Piece> pieces;  // end to end, so most are unaligned
  uint64_t signalled = 0;     // the sum of their signals
  uint64_t pooled;
};

}  // namespace halyard::check
