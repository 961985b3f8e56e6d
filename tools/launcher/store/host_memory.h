// The memory in which a real store keeps shards and parts.
#pragma once

#include "launcher/store/medium.h"

namespace halyard::launcher::store {

// It refuses what would leave the machine or the container so short that the kernel might kill a process.
class HostMemory final : public Memory {
 public:
  std::unique_ptr<Space> allocate(const Label& label) override;
  // Throws unless so much more can be taken, with some left for the ranks.
  void require(uint64_t bytes);

 private:
  uint64_t unchecked_bytes_ = 0;
};

// The memory file in which a rank has put a part of so many `bytes`. Throws if reading it could fault.
std::unique_ptr<Space> map_part(Fd file, uint64_t bytes);

}  // namespace halyard::launcher::store
