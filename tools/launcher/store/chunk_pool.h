// The huge pages on which shards lie. Each commit frees about as many as the next save needs, so they are kept for it:
// the kernel would clear new ones, and a virtual machine may even have to get them back from its host.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/proc.h"
#include "launcher/store/code.h"

namespace halyard::launcher::store {

using Chunk = std::shared_ptr<std::byte>;

// It has no more spares than chunks in use, so it never raises the peak, and holds nothing once the checkpoints have
// gone. It keeps none on a host that has little to spare.
class ChunkPool {
 public:
  explicit ChunkPool(std::function<uint64_t()> free_bytes = free_memory) : free_bytes_(std::move(free_bytes)) {}
  ChunkPool(const ChunkPool&) = delete;
  ~ChunkPool() { HALYARD_ASSERT(in_use_ == 0 && spares_.empty()); }

  // It has kChunkBytes, which are not cleared. Throws if a new one cannot be mapped.
  Chunk take();
  size_t spares() const { return spares_.size(); }
  bool has_spare() const { return !spares_.empty(); }
  // Returns whether there were any.
  bool drop_spares();

 private:
  bool has_room_for_spare() const;
  void give_back(std::byte* chunk);

  std::function<uint64_t()> free_bytes_;
  size_t in_use_ = 0;
  std::vector<std::byte*> spares_;  // it has room for those in use too, so that giving back cannot fail
};

}  // namespace halyard::launcher::store
