#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.h"

namespace halyard {

// Stands between one writer process and the heap that it stores into, and lives beside that heap. A writer enters and
// then looks whether the gate is closed; the owner closes it and then looks whether anyone is inside. All four steps
// are sequentially consistent, so at least one of the two sees the other.
class alignas(kCacheLine) Gate {
 public:
  // A thread that finds the seat free can give it up with a plain store, which spares a put one locked instruction.
  enum class Place { kSeat, kCrowd };

  // Nothing may be written unless `is_open` holds after this.
  [[nodiscard]] Place enter() {
    if (!seat_taken_.exchange(true)) [[likely]]
      return Place::kSeat;
    crowd_.fetch_add(1);
    return Place::kCrowd;
  }
  void leave(Place place) {
    if (place == Place::kSeat) [[likely]]
      seat_taken_.store(false, std::memory_order_release);  // pairs with the load in `occupied`
    else
      crowd_.fetch_sub(1);
  }
  bool is_open() const { return !closed_.load(); }

  void close() { closed_.store(true); }
  // Once this is false for a closed gate, that writer will never store again.
  bool occupied() const { return seat_taken_.load() || crowd_.load() != 0; }

 private:
  std::atomic<bool> seat_taken_;
  std::atomic<uint32_t> crowd_;
  std::atomic<bool> closed_;
};

}  // namespace halyard
