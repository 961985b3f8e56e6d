// A part's state, as one who cuts it anew sees it. A part may be far larger than that member's own, so of a file only
// a window is in memory. The file has been checked whole, and each block is checked again as it enters the window.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/handles.h"

namespace halyard::archive {

class SavedState {
 public:
  // Callers ask for about so much at a time.
  static constexpr size_t kWindowBytes = kMiB;

  // The digests of the blocks from the offset `begin` of a file to `end`.
  struct Blocks {
    size_t begin = 0;
    size_t end = 0;
    size_t block_bytes = kWindowBytes;
    std::vector<uint64_t> digests{};
  };

  explicit SavedState(ByteView whole) : whole_(whole) {}
  // The state begins at the offset `start`. Both the others must outlive this.
  SavedState(const Fd& file, const Blocks& blocks, size_t start) : file_(&file), blocks_(&blocks), start_(start) {}

  // The result lasts until the next call. Throws HALYARD_NO_RESOURCES if the file no longer gives those bytes.
  ByteView at(size_t offset, size_t bytes);

 private:
  bool read_window(size_t first_block);

  ByteView whole_;
  const Fd* file_ = nullptr;
  const Blocks* blocks_ = nullptr;
  size_t start_ = 0;
  Bytes window_;
  size_t window_at_ = 0;  // from the first block
};

}  // namespace halyard::archive
