#include "large_put.h"

#include <algorithm>
#include <cstring>

namespace audit {
namespace {

constexpr size_t kLargePutBytes = sizeof(RareCallMemory::large_put_data), kMostOffset = 64;

size_t offset_of(uint64_t key) { return mix(key, 3) % kMostOffset; }
size_t bytes_of(uint64_t key) { return kSlotBytes + 1 + mix(key, 4) % (kLargePutBytes - kSlotBytes - kMostOffset); }

}  // namespace

void LargePut::transfer(uint64_t key) {
  const int sender = static_cast<int>(mix(key, 1) % team_.size());
  const int receiver = static_cast<int>(mix(key, 2) % team_.size());
  if (team_.me == sender) send(key, team_.ranks[receiver]);
  if (team_.me != receiver) return;
  team_.wait(team_.rare_memory->large_put_signal, HALYARD_EQ, key);
  verify();
  team_.rare_memory->large_put_signal = 0;
  std::memset(team_.rare_memory->large_put_data, 0, kLargePutBytes);
}

void LargePut::send(uint64_t key, int rank) {
  const bool blocking = mix(key, 5) % 2 == 0;
  source_ = noise(key, bytes_of(key));
  recorder_.count_put();
  must((blocking ? halyard_put_signal : halyard_put_signal_nbi)(
      team_.side, team_.rare_memory->large_put_data + offset_of(key), source_.data(), source_.size(),
      &team_.rare_memory->large_put_signal, key, HALYARD_SIGNAL_ADD, rank));
  if (!blocking) must(halyard_quiet(team_.side));
  std::ranges::fill(source_, 0);
}

// The whole buffer is read, so a late write from an earlier put shows too.
void LargePut::verify() {
  const RareCallMemory& memory = *team_.rare_memory;
  if (const uint64_t key = peek(memory.large_put_signal); key != 0) {
    const uint64_t found = digest(memory.large_put_data);
    Bytes image(kLargePutBytes);
    std::ranges::copy(noise(key, bytes_of(key)), &image[offset_of(key)]);
    recorder_.expect(Promise::LargePut, found, digest(image), "a put of over 1 MiB");
  }
}

}  // namespace audit
