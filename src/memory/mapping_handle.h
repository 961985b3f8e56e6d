// A descriptor with which the owner of a segment can cut off a failed writer's mapping of it, though the writer is
// stopped, or in another pid namespace. Each process opens one for itself, and gives it to the owners that it maps.
//
// It is a userfaultfd, which acts on the memory of the process that opened it, whoever holds it. Until a writer is cut
// off, nothing is registered with it. Where the kernel refuses one it is a pidfd, which only shows the writer's exit.
#pragma once

#include <cstdint>

#include "base/handles.h"

namespace halyard {

class MappingHandle {
 public:
  // Its descriptor is empty if the kernel gives neither kind.
  static MappingHandle of_this_process();

  MappingHandle() = default;
  // Another process's.
  explicit MappingHandle(Fd received) : descriptor_(std::move(received)) {}

  const Fd& descriptor() const { return descriptor_; }

  // For the owner. The writer has mapped `bytes` of `file`, from `offset` on, at `address`. Returns true if it has
  // exited, or if from now on a thread of its that stores there blocks. One that loads may block too.
  bool cut_off(uint64_t address, const Fd& file, size_t offset, size_t bytes) const;
  // Ends that, once the writer has other pages at those addresses, or will never touch them again.
  void unblock(uint64_t address, size_t bytes) const;
  // `address` is any at which the writer had the segment mapped.
  bool has_exited(uint64_t address) const;

 private:
  Fd descriptor_;
};

}  // namespace halyard
