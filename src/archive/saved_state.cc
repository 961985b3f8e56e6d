#include "archive/saved_state.h"

#include "archive/durable_files.h"
#include "base/digest.h"
#include "base/error.h"

namespace halyard::archive {

ByteView SavedState::at(size_t offset, size_t bytes) {
  if (!file_) return whole_.subspan(offset, bytes);
  const size_t first = start_ + offset - blocks_->begin, block = blocks_->block_bytes;
  if (first < window_at_ || first + bytes > window_at_ + window_.size()) {
    window_at_ = first / block * block;
    window_.resize(std::min((first + bytes + block - 1) / block * block, blocks_->end - blocks_->begin) - window_at_);
    if (!read_window(first / block)) {
      window_.clear();
      fail(HALYARD_NO_RESOURCES,
           "a file of the checkpoint was whole, but cannot be read again; try again, or check its disk");
    }
  }
  return ByteView(window_).subspan(first - window_at_, bytes);
}

bool SavedState::read_window(size_t first_block) try {
  for (ByteSpan rest = window_; !rest.empty(); ++first_block) {
    const ByteSpan block = rest.first(std::min(rest.size(), blocks_->block_bytes));
    if (!read_at(*file_, blocks_->begin + first_block * blocks_->block_bytes, block) ||
        digest(block) != blocks_->digests.at(first_block))
      return false;
    rest = rest.subspan(block.size());
  }
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace halyard::archive
