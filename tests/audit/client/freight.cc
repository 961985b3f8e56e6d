#include "freight.h"

#include <algorithm>
#include <cstring>

namespace audit {
namespace {

constexpr size_t kHoldBytes = sizeof(Storeroom::hold), kMostOffset = 64;

size_t offset_of(uint64_t key) { return mix(key, 3) % kMostOffset; }
size_t bytes_of(uint64_t key) { return kSlotBytes + 1 + mix(key, 4) % (kHoldBytes - kSlotBytes - kMostOffset); }

}  // namespace

void Freight::ship(uint64_t key) {
  const int sender = static_cast<int>(mix(key, 1) % team_.size());
  const int receiver = static_cast<int>(mix(key, 2) % team_.size());
  if (team_.me == sender) send(key, team_.ranks[receiver]);
  if (team_.me != receiver) return;
  team_.wait(team_.storeroom->manifest, HALYARD_EQ, key);
  unload();
}

void Freight::send(uint64_t key, int rank) {
  const bool blocking = mix(key, 5) % 2 == 0;
  source_ = noise(key, bytes_of(key));
  ledger_.count_put();
  must((blocking ? halyard_put_signal : halyard_put_signal_nbi)(
      team_.side, team_.storeroom->hold + offset_of(key), source_.data(), source_.size(), &team_.storeroom->manifest,
      key, HALYARD_SIGNAL_ADD, rank));
  if (!blocking) must(halyard_quiet(team_.side));
  std::ranges::fill(source_, 0);
}

// The whole hold is read, so a late write from an earlier put shows too.
void Freight::unload() {
  Storeroom& room = *team_.storeroom;
  if (const uint64_t key = peek(room.manifest); key != 0) {
    const uint64_t found = digest(room.hold);
    Bytes image(kHoldBytes);
    std::ranges::copy(noise(key, bytes_of(key)), &image[offset_of(key)]);
    ledger_.expect(Promise::Freight, found, digest(image), "a put of over 1 MiB");
  }
  room.manifest = 0;
  std::memset(room.hold, 0, kHoldBytes);
}

}  // namespace audit
