#include "launcher/store/chunk_pool.h"

#include <sys/mman.h>

namespace halyard::launcher::store {
namespace {

// The system is asked what is free once for so many spares.
constexpr size_t kSparesInCheck = 32;
// Spares are kept while so many times the chunks in use would still fit.
constexpr uint64_t kRoomForSpares = 2;

std::byte* map_chunk() {
  void* room = mmap(nullptr, 2 * kChunkBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) fail_errno("get memory for a checkpoint");
  const size_t before = kChunkBytes - reinterpret_cast<uintptr_t>(room) % kChunkBytes;
  std::byte* const start = static_cast<std::byte*>(room) + before;
  munmap(room, before);
  if (before < kChunkBytes) munmap(start + kChunkBytes, kChunkBytes - before);
  for (const int advice : {MADV_HUGEPAGE, MADV_POPULATE_WRITE}) madvise(start, kChunkBytes, advice);
  return start;
}

}  // namespace

Chunk ChunkPool::take() {
  if (spares_.empty()) {
    if (spares_.capacity() <= in_use_) spares_.reserve(2 * in_use_ + 1);
    spares_.push_back(map_chunk());
  }
  std::byte* const chunk = spares_.back();
  spares_.pop_back();
  ++in_use_;
  return {chunk, [this](std::byte* used) { give_back(used); }};
}

bool ChunkPool::has_room_for_spare() const try {
  return spares_.size() % kSparesInCheck != 0 || free_bytes_() >= kRoomForSpares * in_use_ * kChunkBytes;
} catch (const std::bad_alloc&) {
  return false;
}

void ChunkPool::give_back(std::byte* chunk) {
  HALYARD_ASSERT(in_use_ > 0 && spares_.size() + in_use_ <= spares_.capacity());
  --in_use_;
  if (spares_.size() < in_use_ && has_room_for_spare()) return spares_.push_back(chunk);
  munmap(chunk, kChunkBytes);
  for (; spares_.size() > in_use_; spares_.pop_back()) munmap(spares_.back(), kChunkBytes);
}

bool ChunkPool::drop_spares() {
  const bool had_any = has_spare();
  for (; has_spare(); spares_.pop_back()) munmap(spares_.back(), kChunkBytes);
  return had_any;
}

}  // namespace halyard::launcher::store
