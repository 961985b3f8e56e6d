// Hands out parts of a region. Equal calls give equal offsets in every process, and the bookkeeping lies outside the
// region, where no peer can write over it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/bytes.h"

namespace halyard {

class Allocator {
 public:
  explicit Allocator(size_t capacity);

  // The offset of the best fit, aligned to a cache line at least. `alignment` is a power of two. It changes nothing.
  std::optional<size_t> find(size_t bytes, size_t alignment) const;
  // Allocates the block that `find` found.
  void take(size_t offset, size_t bytes);
  void release(size_t offset);

  // The size that each block was asked for, by offset.
  const std::map<size_t, size_t>& blocks() const { return blocks_; }
  size_t largest_gap() const { return gaps_by_size_.empty() ? 0 : gaps_by_size_.rbegin()->first; }

 private:
  using Gaps = std::map<size_t, size_t>;

  void add_gap(size_t begin, size_t end);
  void remove_gap(Gaps::iterator gap);

  std::map<size_t, size_t> blocks_;
  Gaps gaps_;                                         // from begin to end; no two touch
  std::set<std::pair<size_t, size_t>> gaps_by_size_;  // size and begin
};

// Zeroes part of a shared mapping, and gives its whole pages back to the system.
void wipe(ByteSpan memory);

}  // namespace halyard
