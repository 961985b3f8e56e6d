// The memory in which a real store keeps shards and parts.
#pragma once

#include <atomic>

#include "launcher/store/chunk_pool.h"
#include "launcher/store/medium.h"

namespace halyard::launcher::store {

// It refuses what would leave the machine or the container so short that the kernel might kill a process.
class HostMemory final : public Memory {
 public:
  std::unique_ptr<Space> allocate(const Label& label) override;
  // Throws unless so much more can be taken, with some left for the ranks.
  void require(uint64_t bytes);
  // Room for up to a chunk of a shard, which must not outlive this. It throws likewise.
  Chunk make_chunk(size_t bytes);

  // Any thread may call these three.
  uint64_t count_shortages() const { return shortages_; }
  // The memory file in which a rank has put a part of so many `bytes`. Throws if reading it could fault.
  std::unique_ptr<Space> map_part(Fd file, uint64_t bytes) const;
  // Further parts are only mapped, and a rank that wants one back gets a copy.
  void set_most_descriptors(size_t most) { most_descriptors_ = most; }

 private:
  // Null if there is none to spare.
  std::shared_ptr<void> right_to_descriptor() const;

  ChunkPool chunks_;
  uint64_t unchecked_bytes_ = 0;
  std::atomic<uint64_t> shortages_ = 0;
  std::atomic<size_t> most_descriptors_ = SIZE_MAX;
  const std::shared_ptr<void> rights_ = std::make_shared<char>();  // it counts its holders
};

}  // namespace halyard::launcher::store
