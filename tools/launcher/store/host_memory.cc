#include "launcher/store/host_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/huge_pages.h"
#include "base/nontemporal_copy.h"
#include "base/proc.h"

namespace halyard::launcher::store {
namespace {

// Asking the system what is free would cost a small save more than all the rest.
constexpr uint64_t kMostUncheckedBytes = 8 * kMiB;
constexpr uint64_t kMemoryLeftFree = 64 * kMiB;

// Gives an empty memory file all its pages.
Mapping map_new_part(const Fd& file, uint64_t bytes) {
  Mapping room = map_for_huge_pages(file, Mapping::Access::kReadWrite, bytes);
  if (bytes >= kLeastBytesOnHugePages) make_huge_pages({room.data(), room.size()});
  if (fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) fail_errno("get memory for a checkpoint");
  return room;
}

class MemoryFile final : public Space {
 public:
  MemoryFile(Fd file, Mapping mapping, size_t bytes, std::shared_ptr<void> right_to_descriptor)
      : right_(std::move(right_to_descriptor)), mapping_(std::move(mapping)), bytes_(std::max<size_t>(bytes, 1)) {
    if (right_) file_ = std::move(file);
  }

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
    Fd copy = make_memory_file("halyard-part", bytes_);
    const Mapping room = map_new_part(copy, bytes_);
    copy_bytes({mapping_.data(), bytes_}, {room.data(), bytes_});
    return copy;
  }

 private:
  std::shared_ptr<void> right_;
  Fd file_;
  Mapping mapping_;
  size_t bytes_;  // of the part; the rest of the file may have no pages
};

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
        chunk = memory_.make_chunk(size);
      }
      const ByteSpan room = within_chunk(offset, bytes.size());
      // Only a loss has a shard read again. A whole chunk begins a cache line, and so does each of its blocks.
      if (reinterpret_cast<uintptr_t>(room.data()) % kCacheLine == 0)
        nontemporal_copy(room.data(), bytes.first(room.size()));
      else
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
  uint64_t free = free_memory();
  if (free < bytes + kMemoryLeftFree && chunks_.drop_spares()) free = free_memory();
  if (free < bytes + kMemoryLeftFree) {
    ++shortages_;
    fail(HALYARD_NO_RESOURCES,
         "it has no memory left: {} MiB are free, of which {} stay so for its ranks; give the job more memory, or "
         "--checkpoint-dir",
         free / kMiB, kMemoryLeftFree / kMiB);
  }
  unchecked_bytes_ = 0;
}

// Smaller ones come from the heap, which recycles its pages too.
Chunk HostMemory::make_chunk(size_t bytes) {
  if (bytes < kChunkBytes || !chunks_.has_spare()) require(bytes);
  if (bytes == kChunkBytes) return chunks_.take();
  return {static_cast<std::byte*>(operator new(bytes)), [](std::byte* start) { operator delete(start); }};
}

std::unique_ptr<Space> HostMemory::allocate(const Label& label) {
  if (label.shard != kWhole) return std::make_unique<ChunkedMemory>(*this, label.bytes());
  const uint64_t bytes = std::max<uint64_t>(label.bytes(), 1);
  require(bytes);
  Fd file = make_memory_file("halyard-part", bytes);
  Mapping room = map_new_part(file, bytes);
  return std::make_unique<MemoryFile>(std::move(file), std::move(room), bytes, right_to_descriptor());
}

std::shared_ptr<void> HostMemory::right_to_descriptor() const {
  return std::cmp_less_equal(rights_.use_count(), most_descriptors_.load()) ? rights_ : nullptr;
}

std::unique_ptr<Space> HostMemory::map_part(Fd file, uint64_t bytes) const {
  if (!cannot_shrink(file)) fail(HALYARD_INVALID_ARGUMENT, "the store was given no sealed file with the part");
  Mapping part = map_for_huge_pages(file, Mapping::Access::kRead, bytes);
  if (part.size() < bytes) fail(HALYARD_INVALID_ARGUMENT, "the store was given a file that is shorter than the part");
  return std::make_unique<MemoryFile>(std::move(file), std::move(part), bytes, right_to_descriptor());
}

}  // namespace halyard::launcher::store
