// HALYARD_IMPAIR: a layer on a path's sending side that drops, duplicates, delays and so reorders whole frames,
// and flips bits in records.
#pragma once

#include <xxhash.h>

#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/function_ref.h"
#include "base/settings.h"

namespace halyard {

class Impairer {
 public:
  // `salt` gives each path its own sequence of random numbers.
  Impairer(const Impairment& impairment, uint64_t salt)
      : impairment_(impairment), state_(impairment.seed * 0x9e3779b97f4a7c15 + salt) {}

  // Calls `pass` for each copy of the frame that is to be sent without delay. Returns false if the path is to be reset.
  bool take(ByteView head, ByteView body, Time now, FunctionRef<void()> pass) {
    if (draw() < impairment_.reset) return false;
    for (int copies = draw() < impairment_.duplicate ? 2 : 1; copies > 0; --copies) {
      if (draw() < impairment_.drop) continue;
      const Duration delay = impairment_.delay + std::chrono::duration_cast<Duration>(impairment_.jitter * draw());
      if (delay == Duration::zero()) {
        pass();
        continue;
      }
      Bytes frame;
      frame.reserve(head.size() + body.size());
      for (const ByteView part : {head, body}) frame.insert(frame.end(), part.begin(), part.end());
      held_.emplace(now + delay, std::move(frame));
    }
    return true;
  }

  // Given the records of one frame, or of one batch.
  void corrupt(ByteSpan records) {
    if (impairment_.corrupt == 0 || draw() >= impairment_.corrupt) return;
    const auto bit = static_cast<size_t>(draw() * static_cast<double>(8 * records.size()));
    records[bit / 8] ^= std::byte{1} << bit % 8;
  }

  Duration delay() const { return impairment_.delay; }
  Time due() const { return held_.empty() ? kNever : held_.begin()->first; }
  // Returns a delayed frame whose time has come, if there is one.
  std::optional<Bytes> release(Time now) {
    if (due() > now) return std::nullopt;
    return std::move(held_.extract(held_.begin()).mapped());
  }

 private:
  // Uniform in [0, 1).
  double draw() { return static_cast<double>(XXH3_64bits(&++state_, sizeof state_) >> 11) * 0x1p-53; }

  Impairment impairment_;
  uint64_t state_;
  std::multimap<Time, Bytes> held_;
};

}  // namespace halyard
