// Memory of which the program says where it changes, so that a snapshot need copy only that.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace halyard::checkpoint {

// Counts the copies of a state. A snapshot has every change up to its generation, and nothing if that is zero.
using Generation = uint64_t;

class TrackedMemory {
 public:
  TrackedMemory(std::string name, ByteView memory, Generation first);

  // `range` may lie anywhere.
  void note_change(ByteView range, Generation generation);
  // Brings a `copy` of a slice of this memory up to date. The rest is compared, and it throws if that has changed too.
  void update(ByteView slice, ByteSpan copy, Generation of_copy) const;

 private:
  std::string name_;
  ByteView memory_;
  std::vector<Generation> changed_in_;  // by block
};

}  // namespace halyard::checkpoint
