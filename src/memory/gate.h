#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.h"

namespace halyard {

// Stands between one writer process and the heap that it stores into, and lives beside that heap. The count of threads
// inside and the closed mark share a word, so of an entry and a closing, the later always sees the earlier.
class alignas(kCacheLine) Gate {
 public:
  // Each call must be followed by leave. False if the gate is closed, and then nothing may be written.
  bool enter() { return !(state_.fetch_add(1) & kClosed); }
  // A full barrier, which orders the writes before the look for sleepers. False if the gate has been closed.
  bool leave() { return !(state_.fetch_sub(1) & kClosed); }

  void close() { state_.fetch_or(kClosed); }
  // Once this is false for a closed gate, that writer will never store again.
  bool occupied() const { return (state_.load() & ~kClosed) != 0; }

 private:
  static constexpr uint64_t kClosed = uint64_t{1} << 63;
  std::atomic<uint64_t> state_;
};

}  // namespace halyard
