#include "launcher/store/host_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/proc.h"

namespace halyard::launcher::store {
namespace {

// Asking the system what is free would cost a small save more than all the rest.
constexpr uint64_t kMostUncheckedBytes = 8 * kMiB;
constexpr uint64_t kMemoryLeftFree = 64 * kMiB;

Fd make_part_file(uint64_t bytes) {
  Fd file = make_memory_file("halyard-part", bytes);
  if (fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) fail_errno("get memory for a checkpoint");
  return file;
}

class MemoryFile final : public Space {
 public:
  MemoryFile(Fd file, Mapping::Access access, std::shared_ptr<void> right_to_descriptor)
      : right_(std::move(right_to_descriptor)), mapping_(file, access) {
    if (right_) file_ = std::move(file);
  }

  size_t size() const { return mapping_.size(); }
  bool on_disk() const override { return false; }
  ByteView read(uint64_t offset, size_t bytes, Bytes& /*buffer*/) const override {
    return {mapping_.data() + offset, bytes};
  }
  void write(uint64_t offset, ByteView bytes) override {
    madvise(mapping_.data() + offset, bytes.size(), MADV_POPULATE_WRITE);  // far cheaper than a fault for each page
    copy_bytes(bytes, {mapping_.data() + offset, bytes.size()});
  }
  Fd share() const override {
    if (file_) return Fd::checked(fcntl(file_.get(), F_DUPFD_CLOEXEC, 0), "pass a checkpoint on");
    Fd copy = make_part_file(size());
    const Mapping room(copy, Mapping::Access::kReadWrite);
    copy_bytes({mapping_.data(), size()}, {room.data(), size()});
    return copy;
  }

 private:
  std::shared_ptr<void> right_;
  Fd file_;
  Mapping mapping_;
};

using Chunk = std::shared_ptr<std::byte>;

// A whole one is mapped by itself, on a huge page. Smaller ones come from the heap, which recycles its pages.
Chunk make_chunk(size_t bytes) {
  if (bytes < kChunkBytes)
    return {static_cast<std::byte*>(operator new(bytes)), [](std::byte* start) { operator delete(start); }};
  void* room = mmap(nullptr, 2 * kChunkBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) fail_errno("get memory for a checkpoint");
  const size_t before = kChunkBytes - reinterpret_cast<uintptr_t>(room) % kChunkBytes;
  std::byte* const start = static_cast<std::byte*>(room) + before;
  munmap(room, before);
  if (before < kChunkBytes) munmap(start + kChunkBytes, kChunkBytes - before);
  for (const int advice : {MADV_HUGEPAGE, MADV_POPULATE_WRITE}) madvise(start, kChunkBytes, advice);
  return {start, [](std::byte* mapped) { munmap(mapped, kChunkBytes); }};
}

// No rank is given a shard, so it needs no descriptor. Its chunks are made as they are written, which is in order.
class ChunkedMemory final : public Space {
 public:
  ChunkedMemory(HostMemory& memory, uint64_t bytes)
      : memory_(memory), bytes_(bytes), chunks_(bytes / kChunkBytes + 1) {}

  bool on_disk() const override { return false; }
  ByteView read(uint64_t offset, size_t bytes, Bytes& buffer) const override {
    if (const ByteView first = within_chunk(offset, bytes); first.size() == bytes) return first;
    for (buffer.clear(); buffer.size() < bytes;) {
      const ByteView next = within_chunk(offset + buffer.size(), bytes - buffer.size());
      buffer.insert(buffer.end(), next.begin(), next.end());
    }
    return buffer;
  }
  void write(uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      if (Chunk& chunk = chunks_[offset / kChunkBytes]; !chunk) {
        const size_t size = std::min(kChunkBytes, bytes_ - offset / kChunkBytes * kChunkBytes);
        memory_.require(size);
        chunk = make_chunk(size);
      }
      const ByteSpan room = within_chunk(offset, bytes.size());
      copy_bytes(bytes.first(room.size()), room);
      bytes = bytes.subspan(room.size());
      offset += room.size();
    }
  }
  bool share_chunk(uint64_t chunk, const Space& other) override {
    const auto* like = dynamic_cast<const ChunkedMemory*>(&other);
    if (like) chunks_[chunk] = like->chunks_[chunk];
    return like != nullptr;
  }
  Fd share() const override { return {}; }

 private:
  ByteSpan within_chunk(uint64_t offset, size_t most) const {
    const size_t at = offset % kChunkBytes;
    return {chunks_[offset / kChunkBytes].get() + at, std::min(most, kChunkBytes - at)};
  }

  HostMemory& memory_;
  uint64_t bytes_;
  std::vector<Chunk> chunks_;
};

}  // namespace

void HostMemory::require(uint64_t bytes) {
  unchecked_bytes_ += bytes;
  if (unchecked_bytes_ < kMostUncheckedBytes) return;
  if (const uint64_t free = free_memory(); free < bytes + kMemoryLeftFree) {
    ++shortages_;
    fail(HALYARD_NO_RESOURCES,
         "it has no memory left: {} MiB are free, of which {} stay so for its ranks; give the job more memory, or "
         "--checkpoint-dir",
         free / kMiB, kMemoryLeftFree / kMiB);
  }
  unchecked_bytes_ = 0;
}

std::unique_ptr<Space> HostMemory::allocate(const Label& label) {
  if (label.shard != kWhole) return std::make_unique<ChunkedMemory>(*this, label.bytes());
  const uint64_t bytes = std::max<uint64_t>(label.bytes(), 1);
  require(bytes);
  return std::make_unique<MemoryFile>(make_part_file(bytes), Mapping::Access::kReadWrite, right_to_descriptor());
}

std::shared_ptr<void> HostMemory::right_to_descriptor() const {
  return std::cmp_less_equal(rights_.use_count(), most_descriptors_.load()) ? rights_ : nullptr;
}

std::unique_ptr<Space> HostMemory::map_part(Fd file, uint64_t bytes) const {
  if (!cannot_shrink(file)) fail(HALYARD_INVALID_ARGUMENT, "the store was given no sealed file with the part");
  auto part = std::make_unique<MemoryFile>(std::move(file), Mapping::Access::kRead, right_to_descriptor());
  if (part->size() < bytes) fail(HALYARD_INVALID_ARGUMENT, "the store was given a file that is shorter than the part");
  return part;
}

}  // namespace halyard::launcher::store
