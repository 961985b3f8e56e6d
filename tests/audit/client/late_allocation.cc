#include "late_allocation.h"

#include <algorithm>

namespace audit {

void LateAllocation::exercise(uint64_t key) {
  const size_t bytes = 1 + mix(key, 6) % (size_t{1} << mix(key, 7) % 21);
  const int next = team_.ranks[team_.neighbour(0)], previous = team_.neighbour(1);
  allocate(8 + bytes, size_t{8} << mix(key, 8) % 20);
  auto* signal = static_cast<uint64_t*>(block_);
  const Bytes message = noise(mix(key, team_.me), bytes);
  recorder_.count_put();
  must(halyard_put_signal(team_.side, signal + 1, message.data(), bytes, signal, 1, HALYARD_SIGNAL_ADD, next));
  team_.wait(*signal, HALYARD_EQ, 1);
  recorder_.expect(Promise::Heap, digest(signal + 1, bytes), digest(noise(mix(key, previous), bytes)), "a new block");

  // A sync completes no writes, so only the free completes these. The second must not show in a later block.
  source_ = noise(~mix(key, team_.me), kStripBytes);
  must(halyard_sync(team_.group));
  must(halyard_put_nbi(HALYARD_DEFAULT_CONTEXT, team_.rare_memory->forwarded, source_.data(), kStripBytes, next));
  must(halyard_put(HALYARD_DEFAULT_CONTEXT, signal + 1, message.data(), bytes, next));
  must(halyard_free(block_));
  block_ = nullptr;
  std::ranges::fill(source_, 0);
  must(halyard_sync(team_.group));
  recorder_.expect(Promise::Heap, digest(team_.rare_memory->forwarded), digest(noise(~mix(key, previous), kStripBytes)),
                   "a put from before a free");
}

void LateAllocation::allocate(size_t bytes, size_t alignment) {
  void* block = nullptr;
  must(halyard_alloc(bytes, alignment, &block));
  block_ = block;
  size_t size = 0;
  must(halyard_allocation_size(block, &size));
  const size_t zeros = std::ranges::count(std::span(static_cast<uint8_t*>(block), bytes), 0);
  must(halyard_barrier(team_.group));
  recorder_.expect(Promise::Heap, zeros, bytes, "the zeros of a new block");
  recorder_.expect(Promise::Heap, size, bytes, "the size of a new block");
  recorder_.expect(Promise::Heap, reinterpret_cast<uintptr_t>(block) % alignment, 0, "the alignment of a new block");
}

}  // namespace audit
